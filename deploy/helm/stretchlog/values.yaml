# This cluster's region, as clusterConfig names it. Required.
region: ""

# The text of the cluster's configuration file. Required: --set-file clusterConfig=cluster.yaml
clusterConfig: ""

# The image of the brokers, the controller and the operator.
image: stretchlog:0.3.1
imagePullSecrets: []

# The address that all processes bind. It may be $(POD_IP).
listenAddress: 0.0.0.0

# Secrets that you create in the release's namespace.
secrets:
  peerTls: stretchlog-peer-tls # tls.crt, tls.key, ca.crt
  adminToken: stretchlog-admin-token # token; only the controller gets it
  schedulerToken: stretchlog-scheduler-token # token, from "stretchlog certificates scheduler-token"
  clientSecurity: "" # optional; the brokers get its files in /etc/stretchlog/client
  remoteStorage: "" # credentials, in AWS's format; needed if the region has a remote_storage section

brokers:
  count: 3
  # Broker ids count up from here. 0 means 101, 201 or 301, by the alphabetical order of the regions.
  firstId: 0
  # Where other nodes, of all regions, reach a broker. May use $(POD_IP), $(POD_NAME) and $(NODE_ID).
  host: $(POD_IP)
  # Where this region's clients reach it, if that differs.
  clientHost: ""
  # Opens port 9094 to proxies at these addresses, which name their clients by the PROXY protocol.
  proxyCidrs: []

# brokerPod and controllerPod also take storageClassName, annotations, nodeSelector, tolerations and
# priorityClassName. A higher storageSize expands the volumes; storageClassName cannot change.
brokerPod:
  storageSize: 100Gi
  jvmOptions: ""
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  affinity:
    podAntiAffinity:
      preferredDuringSchedulingIgnoredDuringExecution:
        - weight: 100
          podAffinityTerm:
            topologyKey: kubernetes.io/hostname
            labelSelector:
              matchLabels: {app.kubernetes.io/name: stretchlog, app.kubernetes.io/component: broker}
        - weight: 50
          podAffinityTerm:
            topologyKey: topology.kubernetes.io/zone
            labelSelector:
              matchLabels: {app.kubernetes.io/name: stretchlog, app.kubernetes.io/component: broker}

controllerPod:
  storageSize: 10Gi
  jvmOptions: ""
  resources:
    requests: {cpu: 500m, memory: 2Gi}
    limits: {memory: 2Gi}

# Fields of the Services' specs, such as type and clusterIP, and their annotations.
services:
  # The controller's peer port. The controller's host in clusterConfig must lead here from all regions.
  controller:
    annotations: {}
    spec: {type: ClusterIP}
  # The Kafka bootstrap address of this region's clients.
  bootstrap:
    annotations: {}
    spec: {type: ClusterIP}

# HAProxy between the clients and the brokers; see docs/load-balancer.md.
loadBalancer:
  enabled: false
  replicas: 2
  image: haproxy:3.2
  # Writes HAProxy's configuration. Default: image. Set it with a release's tag, or each upgrade closes all client connections.
  configImage: ""
  # Passes the clients' addresses to the brokers. Set it once the brokers run with brokers.proxyCidrs.
  proxyProtocol: false
  maxConnections: 50000
  clusterDomain: cluster.local
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

operator:
  # With one replica, a drain of its node would abort while the webhook is down.
  replicas: 2
  # Default: image. Set it to keep the operator out of a rollout.
  image: ""
  resources:
    requests: {cpu: 100m, memory: 512Mi}
    limits: {memory: 512Mi}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

webhook:
  # By default the chart creates a certificate, valid for ten years, and keeps it across upgrades.
  # For your own, name a kubernetes.io/tls Secret for stretchlog-webhook.NAMESPACE.svc, and its CA in PEM.
  tlsSecret: ""
  caCertificate: ""
