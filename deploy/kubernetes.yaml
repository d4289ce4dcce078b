# Six nodes in three zones, five of them controllers, behind two front doors. Raise `replicas` to add brokers; run `quire node decommission` before lowering it.
# It has only been validated by an API server: no pod of it has run. It needs Kubernetes 1.35, which tells pods their zone.
#
# 1. Make the files of docs/operate/security.md, with a certificate for *.quire.quire.svc and door.example.com, and a read-only operator.
#      kubectl create namespace quire
#      kubectl -n quire create secret generic quire-security --from-file=ca.pem,node.pem,node.key,operators
#      kubectl -n quire create secret generic quire-viewer --from-file=ca.pem,viewer.properties
#    In viewer.properties, the trust store is /etc/quire/viewer/ca.pem.
# 2. Give two machines of their own the label and the taint quire/door, and put their addresses in front.door.proxies below.
#    Point door.example.com at them, and open ports 19000 and up. Clients bootstrap from door.example.com:19000.
# 3. Make a bucket for old messages and backups, as docs/operate/bucket.md says, and name it below. Keep a copy of backup.key elsewhere.
#      kubectl -n quire create secret generic quire-bucket --from-file=credentials,backup.key
# 4. kubectl -n quire apply -f kubernetes.yaml. After a later change, also run kubernetes-roll.
apiVersion: v1
kind: ConfigMap
metadata:
  name: quire
data:
  quire.properties: |
    auth=scram
    security.dir=/etc/quire/security
    front.door=door.example.com:19000
    front.door.proxies=192.0.2.11,192.0.2.12
    bucket.endpoint=https://s3.eu-west-1.amazonaws.com
    bucket.region=eu-west-1
    bucket.name=example-quire
    bucket.prefix=production
    bucket.credentials=/etc/quire/bucket/credentials
    bucket.key=/etc/quire/bucket/backup.key
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: quire-commands
data:
  QUIRE_BOOTSTRAP: quire-0.quire.quire.svc:9092,quire-1.quire.quire.svc:9092,quire-2.quire.quire.svc:9092
  QUIRE_CLIENT_CONFIG: /etc/quire/viewer/viewer.properties
---
apiVersion: v1
kind: Service
metadata:
  name: quire
spec:
  clusterIP: None
  # Nodes must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {app: quire}
  ports:
    - {name: kafka, port: 9092}
    - {name: http, port: 9095}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quire
spec:
  # Any two nodes may share a journal, and a journal needs two of its three replicas.
  maxUnavailable: 1
  selector:
    matchLabels: {app: quire}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quire
spec:
  serviceName: quire
  replicas: 6
  # A cluster is founded only when all its controllers meet, so the first pod can't be ready before the last exists.
  podManagementPolicy: Parallel
  # Kubernetes' own rolling update could stop a node while another is down. kubernetes-roll asks the cluster first.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: quire}
  template:
    metadata:
      labels: {app: quire}
    spec:
      terminationGracePeriodSeconds: 20
      # By default the kubelet would open every data file to the group at each start, and the node would then flush them all.
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: quire}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: quire}
      volumes:
        - {name: config, configMap: {name: quire}}
        - {name: bucket, secret: {secretName: quire-bucket, defaultMode: 0440}}
        - {name: security, secret: {secretName: quire-security, defaultMode: 0440}}
        - {name: viewer, secret: {secretName: quire-viewer, defaultMode: 0440}}
      containers:
        - name: quire
          image: quire:0.5.0 # Built from the Dockerfile beside this file.
          envFrom: [{configMapRef: {name: quire-commands}}]
          env:
            - name: INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - {name: DOMAIN, value: quire.quire.svc}
            - {name: JAVA_OPTS, value: -Xmx2g}
          args:
            - node
            - --id=$(INDEX)
            - --data=/var/lib/quire/node
            - --host=quire-$(INDEX).$(DOMAIN)
            - --port=9092
            - --controllers=0@quire-0.$(DOMAIN):9092,1@quire-1.$(DOMAIN):9092,2@quire-2.$(DOMAIN):9092,3@quire-3.$(DOMAIN):9092,4@quire-4.$(DOMAIN):9092
            - --config=/etc/quire/config/quire.properties
            - --set=rack=$(ZONE)
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: peers, containerPort: 9093}
            - {name: quorum, containerPort: 9094}
            - {name: http, containerPort: 9095}
          startupProbe:
            httpGet: {path: /health/live, port: http, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health/live, port: http, scheme: HTTPS}
            timeoutSeconds: 6
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health/ready, port: http, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quire}
            - {name: config, mountPath: /etc/quire/config}
            - {name: bucket, mountPath: /etc/quire/bucket}
            - {name: security, mountPath: /etc/quire/security}
            - {name: viewer, mountPath: /etc/quire/viewer}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: quire-door
spec:
  selector:
    matchLabels: {app: quire-door}
  template:
    metadata:
      labels: {app: quire-door}
    spec:
      # So that it sees clients' own addresses, and has a fixed one for front.door.proxies.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {quire/door: ""}
      tolerations: [{key: quire/door, operator: Exists}]
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      volumes:
        - {name: state, emptyDir: {}}
        - {name: viewer, secret: {secretName: quire-viewer, defaultMode: 0440}}
      containers:
        - name: door
          image: quire:0.5.0
          args: [door, run, --dir=/var/lib/quire, "--listen=0.0.0.0:19000"]
          envFrom: [{configMapRef: {name: quire-commands}}]
          env:
            - {name: JAVA_OPTS, value: -Xmx128m}
          readinessProbe:
            tcpSocket: {port: 19000}
          resources:
            requests: {cpu: "2", memory: 2Gi}
          volumeMounts:
            - {name: state, mountPath: /var/lib/quire}
            - {name: viewer, mountPath: /etc/quire/viewer}
