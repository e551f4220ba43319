apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata:
  name: stretchlogregions.stretchlog.io
spec:
  group: stretchlog.io
  scope: Namespaced
  names: {kind: StretchlogRegion, singular: stretchlogregion, plural: stretchlogregions}
  versions:
    - name: v1alpha1
      served: true
      storage: true
      subresources:
        status: {}
        scale: {specReplicasPath: .spec.brokers.count, statusReplicasPath: .status.brokerCount}
      additionalPrinterColumns:
        - {name: Region, type: string, jsonPath: .spec.region}
        - {name: Brokers, type: integer, jsonPath: .spec.brokers.count}
        - {name: Serving, type: integer, jsonPath: .status.readyBrokerCount}
        - {name: State, type: string, jsonPath: '.status.conditions[?(@.type=="Ready")].reason'}
        - {name: Age, type: date, jsonPath: .metadata.creationTimestamp}
        - {name: Message, type: string, priority: 1, jsonPath: '.status.conditions[?(@.type=="Ready")].message'}
      schema:
        openAPIV3Schema:
          type: object
          description: The brokers and the controller of one Stretchlog region.
          required: [spec]
          x-kubernetes-validations:
            - {rule: "self.metadata.name == 'stretchlog'", message: "a namespace holds one region, named stretchlog"}
          properties:
            metadata:
              type: object
              properties:
                name: {type: string}
            spec:
              type: object
              required: [region, clusterConfig, image, brokers, brokerPod, controllerPod]
              properties:
                region:
                  type: string
                  description: The region's name in clusterConfig.
                  x-kubernetes-validations:
                    - {rule: self == oldSelf, message: the region cannot change}
                clusterConfig:
                  type: string
                  description: The cluster's configuration file, without this region's brokers.
                  # It becomes an environment variable, which Linux limits to 128 KiB.
                  maxLength: 30000
                image: {type: string, minLength: 1}
                imagePullSecrets:
                  type: array
                  items:
                    type: object
                    properties:
                      name: {type: string}
                listenAddress: {type: string, default: 0.0.0.0, description: The address that nodes bind.}
                secrets:
                  type: object
                  default: {}
                  properties:
                    peerTls: {type: string, default: stretchlog-peer-tls, description: "Holds tls.crt, tls.key and ca.crt."}
                    adminToken: {type: string, default: stretchlog-admin-token, description: Holds token.}
                    clientSecurity: {type: string, description: The brokers get its files in /etc/stretchlog/client.}
                    remoteStorage: {type: string, description: Its key credentials has the keys of the region's bucket.}
                brokers:
                  type: object
                  required: [count, firstId]
                  properties:
                    count: {type: integer, minimum: 1, maximum: 100}
                    firstId:
                      type: integer
                      description: Broker ids count up from here. The 100 ids from here on belong to this resource.
                      minimum: 1
                      maximum: 999999000
                      x-kubernetes-validations:
                        - {rule: self == oldSelf, message: firstId cannot change}
                    host: {type: string, default: $(POD_IP), description: Where other nodes reach a broker.}
                    clientHost: {type: string, description: Where clients reach a broker. The default is host.}
                    pinnedClientPort: {type: integer, description: The load balancer's port at clientHost that Metadata names.}
                    proxyCidrs: {type: array, items: {type: string}, description: The sources that may send the PROXY protocol to port 9094.}
                brokerPod: &podOptions
                  type: object
                  required: [storageSize]
                  x-kubernetes-validations:
                    - rule: >-
                        has(self.storageClassName) == has(oldSelf.storageClassName)
                        && (!has(self.storageClassName) || self.storageClassName == oldSelf.storageClassName)
                      message: "storageClassName cannot change"
                  properties:
                    storageSize: {type: string, maxLength: 32, pattern: "^[0-9]+(\\.[0-9]+)?[MGTP]i?$"}
                    storageClassName: {type: string, maxLength: 253}
                    jvmOptions: {type: string, default: ""}
                    resources: {type: object, x-kubernetes-preserve-unknown-fields: true}
                    annotations: {type: object, additionalProperties: {type: string}}
                    nodeSelector: {type: object, additionalProperties: {type: string}}
                    tolerations: {type: array, items: {type: object, x-kubernetes-preserve-unknown-fields: true}}
                    affinity: {type: object, x-kubernetes-preserve-unknown-fields: true}
                    priorityClassName: {type: string}
                controllerPod: *podOptions
            status:
              type: object
              properties:
                observedGeneration: {type: integer, format: int64}
                brokerCount: {type: integer}
                readyBrokerCount: {type: integer}
                conditions:
                  type: array
                  x-kubernetes-list-type: map
                  x-kubernetes-list-map-keys: [type]
                  items:
                    type: object
                    required: [type, status]
                    properties:
                      type: {type: string}
                      status: {type: string, enum: ["True", "False", Unknown]}
                      reason: {type: string}
                      message: {type: string, maxLength: 32768}
                      observedGeneration: {type: integer, format: int64}
                      lastTransitionTime: {type: string, format: date-time}
