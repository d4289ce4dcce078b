"""Makes a server on this machine as slow as S3, whether or not it speaks TLS: relay.py HOST PORT SERVER_PORT MILLIS.

Whatever a client sends after the server has spoken is a new request, and waits that long. A connection carries 100 MB/s each way.
"""

import socket
import sys
import threading
import time
from contextlib import suppress

BYTES_PER_SECOND = 100e6
# So that oversleeping doesn't lower the rate.
CREDIT_SECONDS = 0.005


def carry(source, target, before_each):
    buffer, free_at = memoryview(bytearray(256 << 10)), 0
    with suppress(OSError):
        while count := source.recv_into(buffer):
            before_each()
            free_at = max(free_at, time.monotonic() - CREDIT_SECONDS) + count / BYTES_PER_SECOND
            time.sleep(max(0, free_at - time.monotonic()))
            target.sendall(buffer[:count])
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve(client, address, seconds):
    has_answered = threading.Event()

    def delay_a_new_request():
        if has_answered.is_set():
            has_answered.clear()
            time.sleep(seconds)

    with suppress(OSError), client, socket.create_connection(address) as server:
        for end in client, server:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        has_answered.set()
        answers = threading.Thread(target=carry, args=(server, client, has_answered.set))
        answers.start()
        carry(client, server, delay_a_new_request)
        answers.join()


def main(host, port, server_port, millis):
    with socket.create_server((host, int(port)), backlog=1024) as listener:
        while True:
            arguments = listener.accept()[0], (host, int(server_port)), int(millis) / 1e3
            threading.Thread(target=serve, args=arguments, daemon=True).start()


if __name__ == "__main__":
    main(*sys.argv[1:])
