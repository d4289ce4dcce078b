# Five nodes, all of them controllers. Raise `replicas` to add brokers; run `quire node decommission` before lowering it.
# As it stands nothing authenticates clients or nodes, so keep these ports inside a trusted network, or see docs/security.md.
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
  replicas: 5
  # A cluster is founded only when all its controllers meet, so the first pod can't be ready before the last exists.
  podManagementPolicy: Parallel
  # Ready means in sync on every journal, so a rolling update never leaves a journal short of two copies.
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 5
  selector:
    matchLabels: {app: quire}
  template:
    metadata:
      labels: {app: quire}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9095"}
    spec:
      terminationGracePeriodSeconds: 20
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: quire}
      containers:
        - name: quire
          image: quire:0.1.0 # Built from the Dockerfile beside this file.
          env:
            - name: INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - {name: DOMAIN, value: "quire.$(NAMESPACE).svc"}
            # A restarted pod has a new address, which the JVM would otherwise take 30 s to learn.
            - {name: JAVA_OPTS, value: "-Xmx2g -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1"}
          args:
            - node
            - --id=$(INDEX)
            - --data=/var/lib/quire/node
            - --host=quire-$(INDEX).$(DOMAIN)
            - --port=9092
            - --controllers=0@quire-0.$(DOMAIN):9092,1@quire-1.$(DOMAIN):9092,2@quire-2.$(DOMAIN):9092,3@quire-3.$(DOMAIN):9092,4@quire-4.$(DOMAIN):9092
            - --set=auth=none
            - --set=http.hosts=quire,quire.$(NAMESPACE),$(DOMAIN),$(DOMAIN).cluster.local,quire-$(INDEX).quire,quire-$(INDEX).$(DOMAIN).cluster.local
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: peers, containerPort: 9093}
            - {name: quorum, containerPort: 9094}
            - {name: http, containerPort: 9095}
          startupProbe:
            httpGet: {path: /health/live, port: http}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health/live, port: http}
            timeoutSeconds: 6
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health/ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quire}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
