# A large first request was cut off
<!-- index: Security and isolation | over TLS, it spent a stranger's bytes before anybody had looked at its head -->

**How it showed.** Over TLS, about half of the SQS sends above 64 KiB that were a connection's first request got a close and no reply.

**Cause.** The request came right behind the handshake's last message. The accepting loop went on reading it, and charged it to a stranger, while the protocol that could recognise the caller had yet to get the connection.
Kafka's clients log in with small requests first. A controller's first request on the quorum port is recognised by its header too, so a large one could meet the same.

**Fix.** Nothing is read during the handover (`ConnectionHandover`). While reading is paused, bytes that were already read are decrypted on credit, and a stranger in debt is closed at its next read or its deadline (`TlsHandler`, `TlsHandlerTest`). The limit is unchanged.
