image:
  # An image that deploy/Containerfile has built. Required.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# The Secret with the files of the cluster directory that every node needs.
clusterSecret: skyway-cluster

# This region's nodes, one for each shard. Required. Each has:
#   name: its name in the topology. The Secret NAME-tls has its node.crt and node.key.
#   annotations: for its Service, such as those that give it the host of the topology.
nodes: []

# The ports of the topology, which must be equal for all of these nodes.
ports:
  peer: 7000
  api: 8000
  grpc: 9000

serviceType: LoadBalancer

storage:
  size: 500Gi
  className: ""

# The heap is 70% of the memory limit. A CPU limit would delay verdicts in every region.
resources:
  requests: {cpu: "4", memory: 16Gi}
  limits: {memory: 16Gi}

# Variables such as JAVA_OPTS and SKYWAY_LOG_LEVEL.
environment: {}
nodeSelector: {}
tolerations: []
