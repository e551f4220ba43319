# An uninstallation stops the whole region under the one permit that this check acquires.
# "helm uninstall --no-hooks" skips this check.
apiVersion: v1
kind: Pod
metadata:
  name: stretchlog-uninstall-check
  namespace: {{ .Release.Namespace }}
  labels:
    {{- include "stretchlog.labels" "uninstall-check" | nindent 4 }}
  annotations:
    helm.sh/hook: pre-delete
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  restartPolicy: Never
  automountServiceAccountToken: false
  {{- include "stretchlog.podOptions" (list . .Values.operator "uninstall-check") | nindent 2 }}
  containers:
    - name: check
      image: {{ .Values.operator.image | default .Values.image | quote }}
      args:
        - permit
        - check-region
        - --reserve
        - {{ quote .Values.region }}
        {{- include "stretchlog.adminArguments" . | nindent 8 }}
        {{- if (include "stretchlog.config" . | fromJson).admin_token_file }}
        - --token-file=/etc/stretchlog/admin/token
        {{- end }}
      resources: {{ toJson .Values.operator.resources }}
      terminationMessagePolicy: FallbackToLogsOnError
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        {{- include "stretchlog.adminMounts" . | indent 8 }}
  volumes:
    {{- include "stretchlog.adminVolumes" . | indent 4 }}
