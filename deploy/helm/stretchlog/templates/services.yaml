{{- $controller := include "stretchlog.controller" . | fromJson }}
# Gives each pod the name POD.stretchlog.NAMESPACE.svc.
apiVersion: v1
kind: Service
metadata:
  name: stretchlog
  namespace: {{ .Release.Namespace }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: stretchlog
---
apiVersion: v1
kind: Service
metadata:
  name: stretchlog-bootstrap
  namespace: {{ .Release.Namespace }}
  annotations: {{ toJson .Values.services.bootstrap.annotations }}
spec:
  {{- toYaml .Values.services.bootstrap.spec | nindent 2 }}
  selector:
    {{- include "stretchlog.labels" (include "stretchlog.hasLoadBalancer" . | empty | ternary "broker" "load-balancer") | nindent 4 }}
  ports:
    - {name: client, port: 9092, targetPort: client}
---
apiVersion: v1
kind: Service
metadata:
  name: stretchlog-controller
  namespace: {{ .Release.Namespace }}
  annotations: {{ toJson .Values.services.controller.annotations }}
spec:
  {{- toYaml .Values.services.controller.spec | nindent 2 }}
  publishNotReadyAddresses: true
  selector:
    {{- include "stretchlog.labels" "controller" | nindent 4 }}
  ports:
    - {name: peer, port: {{ int $controller.peer_port }}, targetPort: peer}
---
# Apart from the peer port, so that exposing that one does not expose the admin API.
apiVersion: v1
kind: Service
metadata:
  name: stretchlog-admin
  namespace: {{ .Release.Namespace }}
spec:
  publishNotReadyAddresses: true
  selector:
    {{- include "stretchlog.labels" "controller" | nindent 4 }}
  ports:
    - {name: admin, port: {{ int $controller.admin_port }}, targetPort: admin}
---
apiVersion: v1
kind: Service
metadata:
  name: stretchlog-webhook
  namespace: {{ .Release.Namespace }}
spec:
  selector:
    {{- include "stretchlog.labels" "operator" | nindent 4 }}
  ports:
    - {name: webhook, port: 8443, targetPort: webhook}
