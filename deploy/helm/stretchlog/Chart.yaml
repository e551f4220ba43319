apiVersion: v2
name: stretchlog
description: One region of a Kafka-protocol message log that survives the loss of a region
type: application
version: 0.3.1
appVersion: 0.3.1
# StatefulSet start ordinals and webhook match conditions are stable from this version on.
kubeVersion: ">=1.31.0-0"
