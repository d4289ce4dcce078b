"""How each system is set up and started. README.md gives the reasons for the settings."""

import itertools
import tempfile
import time
from pathlib import Path

from processes import HOST, NODE_CORES, NODES, libs


def start_quire(cluster):
    controllers = ",".join(f"{node}@{HOST}:{cluster.port(node)}" for node in NODES)
    sets = [f"--set={key}={value}" for key, value in cluster.overrides.items()]
    for node in NODES:
        command = [Path(cluster.args.quire).resolve(), "node", "--id", node, "--data", cluster.folder / f"node{node}"]
        command += ["--host", HOST, "--port", cluster.port(node), "--controllers", controllers, *sets]
        flags = f"-Xms1g -Xmx2g -XX:+AlwaysPreTouch {cluster.args.java_opts}"
        cluster.serve(f"node{node}", command, {"JAVA_OPTS": flags}, cluster.port(node))


def start_kafka(cluster):
    classpath = libs("kafka")
    for node in NODES:
        name = f"node{node}"
        listeners = f"CLIENT://{HOST}:{cluster.port(node)},PEER://{HOST}:{cluster.port(node, 1)}"
        config = cluster.write(
            f"{name}/server.properties",
            {
                "node.id": node,
                "process.roles": "broker,controller",
                "log.dirs": cluster.folder / name / "log",
                "controller.quorum.voters": ",".join(f"{n}@{HOST}:{cluster.port(n, 2)}" for n in NODES),
                "listeners": f"{listeners},CONTROLLER://{HOST}:{cluster.port(node, 2)}",
                "advertised.listeners": listeners,
                "listener.security.protocol.map": "CLIENT:PLAINTEXT,PEER:PLAINTEXT,CONTROLLER:PLAINTEXT",
                "inter.broker.listener.name": "PEER",
                "controller.listener.names": "CONTROLLER",
                "min.insync.replicas": 2,
                "auto.create.topics.enable": False,
                # With the default indexes of so many partitions, Kafka acknowledged 10,677 of 80,000 messages a second.
                "log.index.interval.bytes": 32 << 10,
                "log.index.size.max.bytes": 1 << 20,
                "num.replica.fetchers": 256,
                "num.network.threads": 8,
                "num.io.threads": 16,
                "socket.send.buffer.bytes": -1,
                "socket.receive.buffer.bytes": -1,
                "replica.socket.receive.buffer.bytes": -1,
                "replica.fetch.max.bytes": 4 << 20,
                "replica.fetch.response.max.bytes": 32 << 20,
                "max.incremental.fetch.session.cache.slots": 20000,
                **cluster.overrides,
            },
        )
        formatting = ["kafka.tools.StorageTool", "format", "-t", "Y29tcGFyZS13aXRoLXF1aQ", "-c", config]
        if cluster.spawn(f"format{node}", cluster.java(name, classpath, "-Xmx512m", *formatting)).wait(90):
            raise RuntimeError("Kafka's storage could not be formatted")
        flags = "-Xms6g -Xmx6g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseG1GC -XX:MaxGCPauseMillis=20"
        flags += f" {NODE_CORES} {cluster.args.java_opts}"
        cluster.serve(name, cluster.java(name, classpath, flags, "kafka.Kafka", config), client_port=cluster.port(node))


def start_pulsar(cluster):
    classpath, folder = libs("pulsar"), cluster.folder
    zookeeper = ",".join(cluster.addresses(4))
    flags = f"{NODE_CORES} -XX:+UseZGC -Djute.maxbuffer=10485760 -Dzookeeper.clientTcpKeepAlive=true"
    for node in NODES:
        name = f"zookeeper{node}"
        config = cluster.write(
            f"{name}/zoo.cfg",
            {
                "dataDir": folder / name,
                "clientPort": cluster.port(node, 4),
                "clientPortAddress": HOST,
                "tickTime": 2000,
                "initLimit": 10,
                "syncLimit": 5,
                "admin.enableServer": False,
                "maxClientCnxns": 0,
                **{f"server.{n}": f"{HOST}:{cluster.port(n, 5)}:{cluster.port(n, 6)}" for n in NODES},
            },
        )
        (folder / name / "myid").write_text(str(node))
        cluster.serve(
            name,
            cluster.java(
                name,
                classpath,
                f"-Xmx1g {NODE_CORES} -Djute.maxbuffer=10485760",
                "org.apache.zookeeper.server.quorum.QuorumPeerMain",
                config,
            ),
        )
    if cluster.spawn(
        "metadata",
        cluster.java(
            "metadata",
            classpath,
            "-Xmx512m",
            "org.apache.pulsar.PulsarClusterMetadataSetup",
            "--cluster",
            "rivals",
            "--metadata-store",
            f"zk:{zookeeper}",
            "--configuration-metadata-store",
            f"zk:{zookeeper}",
            "--web-service-url",
            f"http://{cluster.addresses(1)[0]}",
            "--broker-service-url",
            f"pulsar://{cluster.addresses()[0]}",
        ),
    ).wait(90):
        raise RuntimeError("Pulsar's metadata could not be set up")
    if cluster.args.pulsar_ledger_dir:
        cluster.folders.append(
            Path(tempfile.mkdtemp(prefix="rivals-ledgers-", dir=cluster.args.pulsar_ledger_dir)).resolve()
        )
    for node in NODES:
        name = f"bookie{node}"
        config = cluster.write(
            f"{name}/bookie.conf",
            {
                "bookiePort": cluster.port(node, 2),
                "advertisedAddress": HOST,
                "allowLoopback": True,
                "listeningInterface": "lo",
                "metadataServiceUri": f"zk+hierarchical://{zookeeper.replace(',', ';')}/ledgers",
                "zkTimeout": 30000,
                "journalDirectories": folder / name / "journal",
                "ledgerDirectories": cluster.folders[-1] / name / "ledgers",
                "ledgerStorageClass": "org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage",
                "journalSyncData": True,
                "journalMaxGroupWaitMSec": 1,
                "journalAlignmentSize": 4096,
                "flushInterval": 1000,
                "flushEntrylogBytes": 8 << 20,
                "serverNumIOThreads": 2,
                "numAddWorkerThreads": 0,
                "numReadWorkerThreads": 8,
                "readBufferSizeBytes": 4096,
                "nettyMaxFrameSizeBytes": 5253120,
                "dbStorage_writeCacheMaxSizeMb": 1024,
                "dbStorage_readAheadCacheMaxSizeMb": 256,
                "autoRecoveryDaemonEnabled": False,
                **{key[7:]: value for key, value in cluster.overrides.items() if key.startswith("bookie.")},
            },
        )
        cluster.serve(
            name,
            cluster.java(
                name,
                classpath,
                f"-Xms1g -Xmx2g -XX:MaxDirectMemorySize=4g {flags}",
                "org.apache.bookkeeper.server.Main",
                "--conf",
                config,
            ),
        )
    for node in NODES:
        name = f"broker{node}"
        config = cluster.write(
            f"{name}/broker.conf",
            {
                "clusterName": "rivals",
                "metadataStoreUrl": f"zk:{zookeeper}",
                "configurationMetadataStoreUrl": f"zk:{zookeeper}",
                "bindAddress": HOST,
                "advertisedAddress": HOST,
                "brokerServicePort": cluster.port(node),
                "webServicePort": cluster.port(node, 1),
                "managedLedgerDefaultEnsembleSize": 3,
                "managedLedgerDefaultWriteQuorum": 3,
                "managedLedgerDefaultAckQuorum": 2,
                "numIOThreads": 4,
                "bookkeeperClientNumWorkerThreads": 2,
                "bookkeeperClientNumIoThreads": 2,
                "managedLedgerNewEntriesCheckDelayInMillis": 0,
                "dispatcherMaxReadBatchSize": 1000,
                "defaultRetentionTimeInMinutes": 10080,
                "defaultRetentionSizeInMB": -1,
                "metadataStoreSessionTimeoutMillis": 10000,
                "topicLoadTimeoutSeconds": 300,
                "allowAutoTopicCreation": False,
                "brokerDeleteInactiveTopicsEnabled": False,
                "backlogQuotaCheckEnabled": False,
                "exposeTopicLevelMetricsInPrometheus": False,
                "systemTopicEnabled": False,
                "topicLevelPoliciesEnabled": False,
                "loadBalancerPlacementStrategy": "org.apache.pulsar.broker.loadbalance.impl.RoundRobinBrokerSelector",
                "loadBalancerLoadPlacementStrategy": "org.apache.pulsar.broker.loadbalance.impl.RoundRobinBrokerSelector",
                "loadBalancerSheddingEnabled": False,
                "loadBalancerAutoBundleSplitEnabled": False,
                "loadBalancerOverrideBrokerNicSpeedGbps": 100,
                **{key: value for key, value in cluster.overrides.items() if not key.startswith("bookie.")},
            },
        )
        cluster.serve(
            name,
            cluster.java(
                name,
                classpath,
                f"-Xms2g -Xmx4g -XX:MaxDirectMemorySize=4g {flags} {cluster.args.java_opts}",
                "org.apache.pulsar.PulsarBrokerStarter",
                "--broker-conf",
                config,
            ),
            client_port=cluster.port(node),
        )


def start_rocketmq(cluster):
    classpath, folder = libs("rocketmq"), cluster.folder
    for node in NODES:
        name = f"namesrv{node}"
        config = cluster.write(
            f"{name}/namesrv.conf",
            {
                "rocketmqHome": folder / name,
                "bindAddress": HOST,
                "listenPort": cluster.port(node),
                "enableControllerInNamesrv": True,
                "controllerDLegerGroup": "controllers",
                "controllerDLegerSelfId": f"n{node}",
                "controllerStorePath": folder / name / "controller",
                "controllerDLegerPeers": ";".join(f"n{n}-{HOST}:{cluster.port(n, 1)}" for n in NODES),
            },
        )
        cluster.serve(
            name,
            cluster.java(
                name, classpath, f"-Xmx1g {NODE_CORES}", "org.apache.rocketmq.namesrv.NamesrvStartup", "-c", config
            ),
        )
    time.sleep(5)  # A broker gives up if the controllers have no leader after a few tries.
    for group, node in itertools.product(range(cluster.args.rocketmq_groups), NODES):
        name, port = f"broker{node}group{group}", cluster.port(node, 6 + 4 * group)  # It also listens two ports lower.
        config = cluster.write(
            f"{name}/broker.conf",
            {
                "rocketmqHome": folder / name,
                "storePathRootDir": folder / name / "store",
                "brokerName": f"group{group}",
                "bindAddress": HOST,
                "brokerIP1": HOST,
                "brokerIP2": HOST,
                "listenPort": port,
                "haListenPort": port + 1,
                "namesrvAddr": ";".join(cluster.addresses()),
                "controllerAddr": ";".join(cluster.addresses(1)),
                "enableControllerMode": True,
                "brokerId": -1,
                "brokerRole": "SLAVE",
                "flushDiskType": "SYNC_FLUSH",
                "totalReplicas": 3,
                "inSyncReplicas": 2,
                "minInSyncReplicas": 2,
                "allAckInSyncStateSet": True,
                "haTransferBatchSize": 1 << 20,
                "autoCreateTopicEnable": False,
                "enableSplitRegistration": True,
                "messageIndexEnable": False,
                "timerWheelEnable": False,
                "enableDetailStat": False,
                "waitTimeMillsInSendQueue": 10000,
                "sendThreadPoolQueueCapacity": 100000,
                "maxTransferCountOnMessageInMemory": 1024,
                "maxTransferBytesOnMessageInMemory": 4 << 20,
                "pullBatchMaxMessageCount": 1024,
                "writeWithoutMmap": True,
                "registerNameServerPeriod": 10000,
                "diskMaxUsedSpaceRatio": 90,
                **cluster.overrides,
            },
        )
        cluster.serve(
            name,
            cluster.java(
                name,
                classpath,
                f"-Xms2g -Xmx8g -XX:MaxGCPauseMillis=20 -XX:G1HeapRegionSize=16m {NODE_CORES} {cluster.args.java_opts}",
                "org.apache.rocketmq.broker.BrokerStartup",
                "-c",
                config,
            ),
            client_port=port,
        )


# How to start it, whose client library drives it, the driver's adapter, and the bytes on disk to expect for a byte sent.
SYSTEMS = {
    "quire": (start_quire, "kafka", "KafkaClients", 3.3),
    "kafka": (start_kafka, "kafka", "KafkaClients", 3.3),
    "pulsar": (start_pulsar, "pulsar", "PulsarClients", 6.3),
    "rocketmq": (start_rocketmq, "rocketmq", "RocketMqClients", 3.9),
}
