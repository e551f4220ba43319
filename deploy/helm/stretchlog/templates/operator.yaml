{{- $config := include "stretchlog.config" . | fromJson }}
{{- $controller := include "stretchlog.controller" . | fromJson }}
{{- $clusterTls := dig "tuning" "controller" "admin_tls" false $config }}
{{- $adminTls := dig "regions" (toString .Values.region) "tuning" "controller" "admin_tls" $clusterTls $config | toString | lower | eq "true" }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: stretchlog-operator
  namespace: {{ .Release.Namespace }}
spec:
  replicas: {{ int .Values.operator.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels:
      {{- include "stretchlog.labels" "operator" | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "stretchlog.labels" "operator" | nindent 8 }}
    spec:
      serviceAccountName: stretchlog-operator
      {{- include "stretchlog.podOptions" (list . .Values.operator "operator") | nindent 6 }}
      containers:
        - name: operator
          image: {{ .Values.operator.image | default .Values.image | quote }}
          args:
            - run
            - operator
            - --region={{ .Values.region }}
            - --namespace={{ .Release.Namespace }}
            - --identity=$(POD_NAME)
            - --controller={{ ternary "https" "http" $adminTls }}://stretchlog-admin.{{ .Release.Namespace }}.svc:{{ int $controller.admin_port }}
            - {{ printf "--listen-address=%s" .Values.listenAddress | quote }}
            - --tls-directory=/etc/stretchlog/webhook-tls
            {{- if $config.admin_token_file }}
            - --token-file=/etc/stretchlog/admin/token
            {{- end }}
            {{- if $adminTls }}
            - --ca-file=/etc/stretchlog/peer-ca/ca.crt
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: STRETCHLOG_LOG_FORMAT, value: json}
            - {name: STRETCHLOG_JVM_OPTIONS, value: "-XX:MaxRAMPercentage=50"}
          ports:
            - {name: webhook, containerPort: 8443}
          readinessProbe:
            tcpSocket: {port: webhook}
            periodSeconds: 2
          resources: {{ toJson .Values.operator.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: webhook-tls, mountPath: /etc/stretchlog/webhook-tls, readOnly: true}
            {{- if $config.admin_token_file }}
            - {name: admin-token, mountPath: /etc/stretchlog/admin, readOnly: true}
            {{- end }}
            {{- if $adminTls }}
            - {name: peer-ca, mountPath: /etc/stretchlog/peer-ca, readOnly: true}
            {{- end }}
      volumes:
        - name: webhook-tls
          secret:
            secretName: {{ .Values.webhook.tlsSecret | default "stretchlog-webhook-tls" | quote }}
            defaultMode: 0440
        {{- if $config.admin_token_file }}
        - name: admin-token
          secret:
            secretName: {{ quote .Values.secrets.adminToken }}
            defaultMode: 0440
        {{- end }}
        {{- if $adminTls }}
        - name: peer-ca
          secret:
            secretName: {{ quote .Values.secrets.peerTls }}
            items: [{key: ca.crt, path: ca.crt}]
        {{- end }}
---
# The webhook does not gate the operator's own pods. This keeps one of them up during a drain.
{{ include "stretchlog.disruptionBudget" (list . "operator") }}
