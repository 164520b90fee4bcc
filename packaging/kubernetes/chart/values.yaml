# The output of `insitu pool helm-values`.
fleet: {}

# The image of ../Containerfile, such as registry.example.com/insitu:0.4.0.
image: ""
imagePullPolicy: IfNotPresent
imagePullSecrets: []

agent:
  # On the Node's own address.
  port: 7441
  # On the Node: the agent's key and its index.
  stateDirectory: /var/lib/insitu
  # The Node's directories that the agent can read, under the same paths.
  hostDirectories: [/var/log, /run/log]
  # For the files that root does not own, such as 4 (adm) on Debian and Ubuntu.
  supplementalGroups: []
  priorityClassName: ""
  tolerations:
    - operator: Exists
  # The memory limit includes the page cache that the agent's reads fill.
  resources:
    requests: {cpu: 50m, memory: 128Mi}
    limits: {memory: 1Gi}

# Keeps the logs of deleted pods on their Node. It adds a container that can write to the Node's /var/log.
keepPodLogs:
  enabled: false
  maxAge: 1d
  maxSize: 1GiB
  # Keep it above the kubelet's eviction thresholds, which are 10% and 15% by default.
  minFreePercent: 20
  resources:
    requests: {cpu: 10m, memory: 16Mi}
    limits: {memory: 128Mi}

registrar:
  # Empty for the cluster's default.
  storageClassName: ""
  storageSize: 1Gi
  nodeSelector: {}
  tolerations: []
  resources:
    requests: {cpu: 50m, memory: 128Mi}
    limits: {memory: 1Gi}

serve:
  replicas: 1
  # A Secret of type kubernetes.io/tls. With it, `serve` gets a Service. Without, only `kubectl port-forward` reaches it.
  tlsSecret: ""
  # The DNS names under which people reach it, besides those of its Service.
  hostNames: []
  # The text of a rules file.
  rules: ""
  extraArgs: []
  nodeSelector: {}
  tolerations: []
  resources:
    requests: {cpu: 50m, memory: 128Mi}
    limits: {memory: 2Gi}
