{{/* How the operator and the uninstall check reach the admin API of this region's controller. */}}

{{/* "true" or "false". The default repeats ClusterConfig.findAdminTls. */}}
{{- define "stretchlog.adminTls" -}}
{{- $config := include "stretchlog.config" . | fromJson -}}
{{- $default := and (hasKey $config.identity "initial_release") (not $config.insecure) -}}
{{- $clusterTls := dig "tuning" "controller" "admin_tls" $default $config -}}
{{- dig "regions" (toString .Values.region) "tuning" "controller" "admin_tls" $clusterTls $config | toString | lower -}}
{{- end -}}

{{/*
The name of the Secret with the scheduler token. Empty in the upgrade of an installation that has only
the admin token's Secret. The values of an upgrade with --reuse-values can lack the name.
*/}}
{{- define "stretchlog.schedulerTokenSecret" -}}
{{- $name := .Values.secrets.schedulerToken | default "stretchlog-scheduler-token" -}}
{{- $isMissing := and (lookup "v1" "Secret" .Release.Namespace .Values.secrets.adminToken) (not (lookup "v1" "Secret" .Release.Namespace $name)) -}}
{{- if not $isMissing -}}
{{- $name -}}
{{- else if .Release.IsInstall -}}
{{- fail (printf "the Secret %s is missing: kubectl -n %s create secret generic %s --from-file=token=<(stretchlog certificates scheduler-token --config FILE --region %v)" $name .Release.Namespace $name .Values.region) -}}
{{- end -}}
{{- end -}}

{{- define "stretchlog.adminArguments" -}}
{{- $controller := include "stretchlog.controller" . | fromJson -}}
- --controller={{ include "stretchlog.adminTls" . | eq "true" | ternary "https" "http" }}://stretchlog-admin.{{ .Release.Namespace }}.svc:{{ int $controller.admin_port }}
{{- if (include "stretchlog.config" . | fromJson).peer_tls }}
- --ca-file=/etc/stretchlog/peer-ca/ca.crt
{{- end }}
{{- end -}}

{{- define "stretchlog.adminMounts" -}}
{{- $config := include "stretchlog.config" . | fromJson -}}
{{- if $config.admin_token_file }}
- {name: token, mountPath: /etc/stretchlog/admin, readOnly: true}
{{- end }}
{{- if $config.peer_tls }}
- {name: peer-ca, mountPath: /etc/stretchlog/peer-ca, readOnly: true}
{{- end }}
{{- end -}}

{{- define "stretchlog.adminVolumes" -}}
{{- $config := include "stretchlog.config" . | fromJson -}}
{{- if $config.admin_token_file }}
- name: token
  secret:
    secretName: {{ include "stretchlog.schedulerTokenSecret" . | default .Values.secrets.adminToken | quote }}
    defaultMode: 0440
{{- end }}
{{- if $config.peer_tls }}
- name: peer-ca
  secret:
    secretName: {{ quote .Values.secrets.peerTls }}
    items: [{key: ca.crt, path: ca.crt}]
{{- end }}
{{- end -}}
