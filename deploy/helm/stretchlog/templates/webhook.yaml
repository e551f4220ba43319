{{- $storedToken := dig "data" "token" "" (lookup "v1" "Secret" .Release.Namespace "stretchlog-webhook-token") | b64dec }}
{{- $token := $storedToken | default (randAlphaNum 40 | lower) }}
# The API server presents it in the mutating webhook's URL path.
apiVersion: v1
kind: Secret
metadata:
  name: stretchlog-webhook-token
  namespace: {{ .Release.Namespace }}
data: {token: {{ b64enc $token | quote }}}
---
# The operator's replicas tell each other here which requests they have just admitted.
apiVersion: v1
kind: ConfigMap
metadata:
  name: stretchlog-admissions
  namespace: {{ .Release.Namespace }}
---
{{- $caBundle := "" }}
{{- if .Values.webhook.tlsSecret }}
{{- $caBundle = required "webhook.tlsSecret needs webhook.caCertificate" .Values.webhook.caCertificate | b64enc }}
{{- else }}
{{- $data := (lookup "v1" "Secret" .Release.Namespace "stretchlog-webhook-tls").data }}
{{- if not $data }}
{{- $host := printf "stretchlog-webhook.%s.svc" .Release.Namespace }}
{{- $ca := genCA "stretchlog-webhook-ca" 3650 }}
{{- $certificate := genSignedCert "stretchlog-webhook" nil (list $host) 3650 $ca }}
{{- $data = dict "ca.crt" (b64enc $ca.Cert) "tls.crt" (b64enc $certificate.Cert) "tls.key" (b64enc $certificate.Key) }}
{{- end }}
{{- $caBundle = get $data "ca.crt" }}
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: stretchlog-webhook-tls
  namespace: {{ .Release.Namespace }}
data: {{ toJson $data }}
{{- end }}
{{- /*
The API server evaluates these conditions itself, so they also hold while no operator runs.
Objects are matched by name: an objectSelector would let every eviction through, because an Eviction
has no labels, and a collection deletion has a name only in oldObject. The phase exempts no pod:
one that is Failed can still run, or keep a deleted volume claim.
*/}}
{{- $nodeName := "stretchlog-(broker|controller)-[0-9]+$" }}
{{- $isNodePod := printf "oldObject.metadata.name.matches('^%s')" $nodeName }}
{{- $isLive := "!has(oldObject.metadata.deletionTimestamp)" }}
{{- $needsPermit := "oldObject.metadata.?annotations[?'stretchlog.io/skip-permit'].orValue('') != 'true'" }}
{{- $stopsContainer := "object.spec.containers.map(c, c.image) != oldObject.spec.containers.map(c, c.image) || object.spec.?activeDeadlineSeconds.orValue(0) != oldObject.spec.?activeDeadlineSeconds.orValue(0)" }}
{{- $webhooks := list
  (dict "name" "evictions" "operation" "CREATE" "resource" "pods/eviction" "conditions" (list (printf "request.name.matches('^%s')" $nodeName)))
  (dict "name" "deletions" "operation" "DELETE" "resource" "pods" "conditions" (list $isNodePod $isLive $needsPermit))
  (dict "name" "updates" "operation" "UPDATE" "resource" "pods" "conditions" (list $isNodePod $stopsContainer $needsPermit))
  (dict "name" "disks" "operation" "DELETE" "resource" "persistentvolumeclaims" "conditions" (list (printf "oldObject.metadata.name.matches('^data-%s')" $nodeName) $isLive $needsPermit))
}}
{{- /*
The error of a webhook that fails closed shows its URL to the user. So the webhook with the token,
which acquires the permit, fails open, and an anonymous one refuses whatever the first has not admitted.
*/}}
{{- $stages := list
  (dict "kind" "Mutating" "failurePolicy" "Ignore" "sideEffects" "NoneOnDryRun" "timeout" 25 "path" (printf "/validate/%s" $token))
  (dict "kind" "Validating" "failurePolicy" "Fail" "sideEffects" "None" "timeout" 10 "path" "/verify")
}}
{{- range $stage := $stages }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: {{ $stage.kind }}WebhookConfiguration
metadata:
  name: stretchlog-{{ $.Release.Namespace }}
webhooks:
  {{- range $webhooks }}
  - name: {{ .name }}.stretchlog.io
    admissionReviewVersions: [v1]
    failurePolicy: {{ $stage.failurePolicy }}
    sideEffects: {{ $stage.sideEffects }}
    timeoutSeconds: {{ $stage.timeout }}
    clientConfig:
      caBundle: {{ $caBundle }}
      service: {name: stretchlog-webhook, namespace: {{ quote $.Release.Namespace }}, port: 8443, path: {{ quote $stage.path }}}
    namespaceSelector:
      matchLabels:
        kubernetes.io/metadata.name: {{ quote $.Release.Namespace }}
    rules:
      - apiGroups: [""]
        apiVersions: [v1]
        operations: [{{ .operation }}]
        resources: [{{ .resource }}]
        scope: Namespaced
    matchConditions:
      {{- range $index, $expression := .conditions }}
      - name: condition-{{ $index }}
        expression: {{ quote $expression }}
      {{- end }}
  {{- end }}
{{- end }}
