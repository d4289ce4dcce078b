package quire.security;

import javax.net.ssl.SSLEngine;

/** One library's TLS for one certificate. An engine may hold native memory, until it is released or its handler removed. */
interface Engines {
    String TLS_1_3 = "TLSv1.3";
    String TLS_1_2 = "TLSv1.2";

    /** Resumption would keep a session for each of a great many clients that seldom come back. */
    int CACHED_SESSIONS = 256;

    SSLEngine accepting();

    /** For another node, whose certificate must name the host. */
    SSLEngine dialling(String host, int port);

    /** For the log: the library, and why, if it is not the one that was wanted. */
    String describe();
}
