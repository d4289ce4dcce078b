package quire.system.admission;

import java.io.IOException;
import java.net.Socket;

/**
 * One of the largest inputs of one action, API or URL.
 *
 * @param name that of its action, API or URL
 * @param needsFlushes false if it holds most while flushes hang, and true if it has to get its reply to hold anything
 * @param isHeavy whether it gets a whole crowd of connections to itself, besides its part in the crowds that send everything
 */
public record Route(String name, String input, boolean needsFlushes, boolean isHeavy, Opener opener) {

    public interface Opener {
        /** Connects the socket, and logs in. */
        Sender open(Tenant tenant, Socket socket) throws IOException;
    }

    public interface Sender {
        /** Reads nothing. */
        void send() throws IOException;
    }

    @Override
    public String toString() {
        return name + " with " + input;
    }
}
