{{- $routeCount := include "stretchlog.routeCount" . | int }}
{{- if $routeCount }}
{{- $firstId := include "stretchlog.firstBrokerId" . | int }}
{{- $indexes := until $routeCount }}
{{- $firstPort := 10000 }}
{{- $firstPinnedPort := 11000 }}
{{- $pinnedClientPort := include "stretchlog.pinnedClientPort" . }}
{{- $brokerPorts := "9092,9080" }}
{{- if .Values.loadBalancer.proxyProtocol }}
{{- if not .Values.brokers.proxyCidrs }}
{{- fail "loadBalancer.proxyProtocol needs brokers.proxyCidrs" }}
{{- end }}
{{- $brokerPorts = "9094,9080,proxy" }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: stretchlog-load-balancer
  namespace: {{ .Release.Namespace }}
spec:
  replicas: {{ int .Values.loadBalancer.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels:
      {{- include "stretchlog.labels" "load-balancer" | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "stretchlog.labels" "load-balancer" | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      {{- include "stretchlog.podOptions" (list . .Values.loadBalancer "load-balancer") | nindent 6 }}
      initContainers:
        - name: configure
          image: {{ .Values.loadBalancer.configImage | default .Values.image | quote }}
          command: [sh, -c, 'stretchlog load-balancer-config "$@" >"$0"']
          args:
            - /etc/haproxy/haproxy.cfg
            - --follow-dns
            {{- range $indexes }}
            - --route=0.0.0.0:{{ add $firstPort . }},stretchlog-broker-{{ add $firstId . }}.stretchlog.{{ $.Release.Namespace }}.svc.{{ $.Values.loadBalancer.clusterDomain }}:{{ $brokerPorts }}{{ if $pinnedClientPort }},pinned={{ add $firstPinnedPort . }}{{ end }}
            {{- end }}
          securityContext: &securityContext
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &volumeMounts
            - {name: config, mountPath: /etc/haproxy}
      containers:
        - name: haproxy
          image: {{ quote .Values.loadBalancer.image }}
          command: [haproxy, -db, -n, {{ int .Values.loadBalancer.maxConnections | quote }}, -f, /etc/haproxy/haproxy.cfg]
          ports:
            # The bootstrap Service uses the first listener, which fails over like the others.
            - {name: client, containerPort: {{ $firstPort }}}
          readinessProbe:
            tcpSocket: {port: client}
            periodSeconds: 2
          resources: {{ toJson .Values.loadBalancer.resources }}
          securityContext: *securityContext
          volumeMounts: *volumeMounts
      volumes:
        - {name: config, emptyDir: {}}
---
{{ include "stretchlog.disruptionBudget" (list . "load-balancer") }}
{{- if .Values.brokers.proxyCidrs }}
---
# Other pods share the proxies' address range, and must not name a client's address.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: stretchlog-proxy-listener
  namespace: {{ .Release.Namespace }}
spec:
  podSelector:
    matchLabels:
      {{- include "stretchlog.labels" "broker" | nindent 6 }}
  ingress:
    - ports: [{port: 9092}, {port: 9093}, {port: 9080}]
    - ports: [{port: 9094}]
      from:
        - podSelector:
            matchLabels:
              {{- include "stretchlog.labels" "load-balancer" | nindent 14 }}
{{- end }}
{{- range $indexes }}
---
apiVersion: v1
kind: Service
metadata:
  name: stretchlog-client-{{ add $firstId . }}
  namespace: {{ $.Release.Namespace }}
spec:
  selector:
    {{- include "stretchlog.labels" "load-balancer" | nindent 4 }}
  ports:
    - {name: client, port: 9092, targetPort: {{ add $firstPort . }}}
    {{- if $pinnedClientPort }}
    - {name: pinned, port: {{ $pinnedClientPort }}, targetPort: {{ add $firstPinnedPort . }}}
    {{- end }}
{{- end }}
{{- end }}
