package quire.security;

/** What a node would like to encrypt its connections with. */
public enum TlsLibrary {
    /** Native code, so the JDK stands in wherever it can't be used. */
    BORINGSSL,
    JDK
}
