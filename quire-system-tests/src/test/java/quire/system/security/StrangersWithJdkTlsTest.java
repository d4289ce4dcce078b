package quire.system.security;

import quire.security.TlsLibrary;

class StrangersWithJdkTlsTest extends StrangersTest {
    @Override
    TlsLibrary library() {
        return TlsLibrary.JDK;
    }
}
