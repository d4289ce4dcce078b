"""Many clients that connect at once, each with a full TLS handshake and a SCRAM login, and ask for their topic's metadata."""

import asyncio
import base64
import functools
import hashlib
import hmac
import multiprocessing
import os
import ssl
import struct
import time

METADATA, SASL_HANDSHAKE, API_VERSIONS, SASL_AUTHENTICATE = 3, 17, 18, 36
PATIENCE_SECONDS = 60
salted = functools.cache(hashlib.pbkdf2_hmac)


def text(value):
    return struct.pack(">h", len(value)) + value.encode()


async def call(streams, key, version, body=b""):
    reader, writer = streams
    request = struct.pack(">hhi", key, version, 1) + text("storm") + body
    writer.write(struct.pack(">i", len(request)) + request)
    return (await reader.readexactly(int.from_bytes(await reader.readexactly(4), "big")))[4:]


async def sasl(streams, message):
    answer = await call(streams, SASL_AUTHENTICATE, 0, struct.pack(">i", len(message)) + message.encode())
    error, complaint_bytes = struct.unpack_from(">hh", answer)
    if error:
        raise ConnectionError(f"refused with error {error}")
    return answer[8 + max(0, complaint_bytes) :].decode()


async def log_in(streams, user, password):
    await call(streams, API_VERSIONS, 0)
    await call(streams, SASL_HANDSHAKE, 1, text("SCRAM-SHA-256"))
    first = f"n={user},r={os.urandom(8).hex()}"
    challenge = await sasl(streams, "n,," + first)
    nonce, salt, iterations = (field[2:] for field in challenge.split(",")[:3])
    key = hmac.digest(salted("sha256", password.encode(), base64.b64decode(salt), int(iterations)), b"Client Key", "sha256")
    last = f"c=biws,r={nonce}"
    signature = hmac.digest(hashlib.sha256(key).digest(), f"{first},{challenge},{last}".encode(), "sha256")
    await sasl(streams, f"{last},p={base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))).decode()}")
    await call(streams, METADATA, 1, struct.pack(">i", 1) + text(f"{user}.bench"))


async def connect(trust, began, number, address, login):
    """Tries again after a failure, as stock clients do. Returns how long it took, or None, and the open connection."""
    source, pause = (f"127.9.{number >> 9 & 255}.{number >> 1 & 255}", 0), 0.05
    while time.monotonic() < began + PATIENCE_SECONDS:
        try:
            streams = await asyncio.open_connection(*address, ssl=trust, local_addr=source)
            await log_in(streams, *login)
            return time.monotonic() - began, streams
        except (OSError, EOFError):
            await asyncio.sleep(pause := min(2 * pause, 1))
    return None, None


def connect_all(core, authority, clients):
    async def together():
        trust, began = ssl.create_default_context(cafile=authority), time.monotonic()
        return [took for took, _ in await asyncio.gather(*(connect(trust, began, *client) for client in clients))]

    os.sched_setaffinity(0, [core])
    return asyncio.run(together())


def run(cluster, count, cores):
    logins = [line.split(",") for line in (cluster.folder / "passwords").read_text().split() if line.startswith("quiet")]
    addresses = [(cluster.host(node), cluster.port(node)) for node in cluster.nodes()]
    clients = [(number + 2, addresses[number // 2 % len(addresses)], logins[number // 2 % len(logins)]) for number in range(count)]
    parts = [(core, cluster.security / "ca.pem", clients[index :: len(cores)]) for index, core in enumerate(cores)]
    with multiprocessing.get_context("spawn").Pool(len(cores)) as pool:
        seconds = [took for part in pool.starmap(connect_all, parts) for took in part if took is not None]
    return f"{len(seconds)} of {count} clients logged in, the last after {max(seconds, default=0):.1f} s"
