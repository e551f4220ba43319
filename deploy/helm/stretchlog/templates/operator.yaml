{{- $config := include "stretchlog.config" . | fromJson }}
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
            {{- include "stretchlog.adminArguments" . | nindent 12 }}
            - {{ printf "--listen-address=%s" .Values.listenAddress | quote }}
            - --tls-directory=/etc/stretchlog/webhook-tls
            - --webhook-token-file=/etc/stretchlog/webhook-token/token
            - --admission-config-map=stretchlog-admissions
            {{- if $config.admin_token_file }}
            - --{{ if include "stretchlog.schedulerTokenSecret" . }}scheduler-{{ end }}token-file=/etc/stretchlog/admin/token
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
            - {name: webhook-token, mountPath: /etc/stretchlog/webhook-token, readOnly: true}
            {{- include "stretchlog.adminMounts" . | indent 12 }}
      volumes:
        - name: webhook-tls
          secret:
            secretName: {{ .Values.webhook.tlsSecret | default "stretchlog-webhook-tls" | quote }}
            defaultMode: 0440
        - name: webhook-token
          secret:
            secretName: stretchlog-webhook-token
            defaultMode: 0440
        {{- include "stretchlog.adminVolumes" . | indent 8 }}
---
# The webhook does not gate the operator's own pods. This keeps one of them up during a drain.
{{ include "stretchlog.disruptionBudget" (list . "operator") }}
