package quire.security;

import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** The JDK's own TLS, which runs anywhere and takes every kind of key. */
record JdkEngines(SSLContext context, String describe) implements Engines {
    /** Not the finite-field groups, with the largest of which a caller could make one handshake cost a hundred. */
    private static final String[] GROUPS = {"x25519", "secp256r1", "secp384r1", "secp521r1"};

    @Override
    public SSLEngine accepting() {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setProtocols(new String[] {TLS_1_3, TLS_1_2});
        parameters.setNamedGroups(GROUPS);
        parameters.setCipherSuites(Stream.of(parameters.getCipherSuites())
                .filter(suite -> !suite.contains("CBC") && !suite.contains("_DHE_"))
                .toArray(String[]::new));
        engine.setSSLParameters(parameters);
        return engine;
    }

    @Override
    public SSLEngine dialling(String host, int port) {
        SSLEngine engine = context.createSSLEngine(host, port);
        engine.setUseClientMode(true);
        engine.setSSLParameters(forDialling());
        return engine;
    }

    static SSLParameters forDialling() {
        var parameters = new SSLParameters(null, new String[] {TLS_1_3});
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        return parameters;
    }
}
