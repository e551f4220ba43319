apiVersion: stretchlog.io/v1alpha1
kind: StretchlogRegion
metadata:
  name: stretchlog
  namespace: {{ .Release.Namespace }}
spec:
  region: {{ quote .Values.region }}
  clusterConfig: {{ toJson .Values.clusterConfig }}
  image: {{ quote .Values.image }}
  imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
  listenAddress: {{ quote .Values.listenAddress }}
  secrets:
    peerTls: {{ quote .Values.secrets.peerTls }}
    adminToken: {{ quote .Values.secrets.adminToken }}
    {{- with .Values.secrets.clientSecurity }}
    clientSecurity: {{ quote . }}
    {{- end }}
    {{- with .Values.secrets.remoteStorage }}
    remoteStorage: {{ quote . }}
    {{- end }}
  brokers:
    count: {{ toJson .Values.brokers.count }}
    firstId: {{ include "stretchlog.firstBrokerId" . }}
    host: {{ quote .Values.brokers.host }}
    {{- $proxyHost := printf "stretchlog-client-$(NODE_ID).%s.svc" .Release.Namespace }}
    {{- with .Values.brokers.clientHost | default (and (include "stretchlog.hasLoadBalancer" .) $proxyHost) }}
    clientHost: {{ quote . }}
    {{- end }}
    {{- with and (include "stretchlog.hasLoadBalancer" .) (not .Values.brokers.clientHost) (include "stretchlog.pinnedClientPort" .) }}
    pinnedClientPort: {{ . }}
    {{- end }}
    {{- with .Values.brokers.proxyCidrs }}
    proxyCidrs: {{ toJson . }}
    {{- end }}
  brokerPod: {{ toJson .Values.brokerPod }}
  controllerPod: {{ toJson .Values.controllerPod }}
