"""A real MinIO over HTTPS, on cores of its own, as a cluster's bucket."""

import os
import secrets
import shutil
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from failover.cluster import until

from .nodes import ROOT, is_listening, jdk_tool, pinned

INSTALLED = ROOT / ".tools/minio"
LOCAL_SECONDS = 5
UPLOAD_SECONDS = 30
S3_MILLIS = 30
SAMPLES = "bucket.sample.blocks"

# Nodes read an object back after its upload, and its end when they evict it. Later only consumers that are far behind do, and samples.
FORGET_SECONDS = 40
# Smaller objects may be maps or backups, which nodes do read again.
FORGET_BYTES = 8 << 20


def program():
    if found := os.environ.get("MINIO") or shutil.which("minio") or shutil.which(INSTALLED / "bin/minio"):
        return found
    if not shutil.which("micromamba"):
        sys.exit("a bucket needs MinIO: set MINIO to its program, or install micromamba, which fetches it from conda-forge")
    install = ["micromamba", "create", "-q", "-y", "-p", INSTALLED, "-c", "conda-forge", "--override-channels", "minio-server"]
    subprocess.run(install, check=True, stdout=sys.stderr)
    return INSTALLED / "bin/minio"


def forget_old_objects(folder, ended):
    """A search writes more than a machine's memory holds. So old objects keep their names and sizes, and lose their bytes."""
    while not ended.wait(2):
        for parent, _, names in os.walk(folder):
            for file in (Path(parent, name) for name in names if name.startswith("part.")):
                with suppress(FileNotFoundError):
                    found = file.stat()
                    if found.st_blocks * 512 >= FORGET_BYTES and found.st_mtime < time.time() - FORGET_SECONDS:
                        os.truncate(file, 0)
                        os.truncate(file, found.st_size)


@contextmanager
def bucket(cluster, port, cores, millis=0, forgets=True):
    """Adds its settings to a cluster that hasn't started. It shows the nodes' certificate, at the first node's address.

    With `millis`, nodes reach it through `relay.py`, on the port before. It gives the server's process, and then the relay's.
    """
    home, address, password = cluster.folder / "minio", f"{cluster.host(1)}:{port}", secrets.token_hex(16)
    (home / "data/quire").mkdir(parents=True)
    shutil.copy(cluster.security / "node.pem", home / "public.crt")
    shutil.copy(cluster.security / "node.key", home / "private.key")
    trust = ["-importcert", "-noprompt", "-file", cluster.security / "ca.pem", "-keystore", home / "trust.p12"]
    subprocess.run([*jdk_tool("keytool"), *trust, "-storepass", "public"], check=True, capture_output=True)
    (home / "credentials").write_text(f"[default]\naws_access_key_id = local\naws_secret_access_key = {password}\n")
    (home / "key").write_text(secrets.token_hex(32))
    cluster.environment["AWS_EC2_METADATA_DISABLED"] = "true"
    cluster.environment["JAVA_OPTS"] += f" -Djavax.net.ssl.trustStore={home}/trust.p12 -Djavax.net.ssl.trustStorePassword=public"
    cluster.own_settings |= {
        "bucket.endpoint": f"https://{cluster.host(1)}:{port - bool(millis)}",
        "bucket.name": "quire",
        "bucket.prefix": "service",
        "bucket.region": "us-east-1",
        "bucket.credentials": home / "credentials",
        "bucket.key": home / "key",
        "bucket.local.seconds": LOCAL_SECONDS,
        "bucket.upload.seconds": UPLOAD_SECONDS,
    }
    # Samples would rightly report the objects that have lost their bytes. Older builds have none, or no such setting.
    if forgets and SAMPLES in subprocess.check_output([cluster.options.quire, "settings"], text=True):
        cluster.own_settings[SAMPLES] = 0
    environment = os.environ | {
        "HOME": str(home),
        "MINIO_ROOT_USER": "local",
        "MINIO_ROOT_PASSWORD": password,
        "MINIO_UPDATE": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_SCANNER_SPEED": "slowest",
        "MINIO_API_REQUESTS_MAX": "1000",
    }
    command = [*pinned(cores), program(), "server", "--quiet", "--address", address, "--certs-dir", home, home / "data"]
    with (cluster.folder / "minio.log").open("w") as log:
        processes = [subprocess.Popen(command, stdout=log, stderr=log, env=environment)]
    ended = threading.Event()
    try:
        until("MinIO", lambda: cluster.fetch(f"https://{address}/minio/health/cluster") is not None, seconds=60)
        if millis:
            relay = [sys.executable, "-I", Path(__file__).with_name("relay.py"), cluster.host(1), port - 1, port, millis]
            processes.append(subprocess.Popen([*pinned(cores), *map(str, relay)]))
            until("the relay", lambda: is_listening(cluster.host(1), port - 1))
        if forgets:
            threading.Thread(target=forget_old_objects, args=(home / "data/quire", ended), daemon=True).start()
        yield [process.pid for process in processes]
    finally:
        ended.set()
        for process in processes:
            process.kill()
            process.wait()
