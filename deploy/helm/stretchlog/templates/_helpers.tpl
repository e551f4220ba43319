{{/* The parsed cluster configuration, as JSON, after the checks that the templates depend on. */}}
{{- define "stretchlog.config" -}}
{{- $text := required "clusterConfig is missing: pass --set-file clusterConfig=cluster.yaml" .Values.clusterConfig -}}
{{- $region := required "region is missing: pass --set region=NAME" .Values.region | toString -}}
{{- $config := fromYaml $text -}}
{{- if $config.Error -}}
{{- fail (printf "clusterConfig is not a YAML mapping; pass the file with --set-file: %s" $config.Error) -}}
{{- end -}}
{{- if not (dig "regions" $region "controller" "" $config) -}}
{{- fail (printf "clusterConfig has no region %q with a controller: its regions are %v" $region (keys (default dict $config.regions) | sortAlpha)) -}}
{{- end -}}
{{- if not $config.identity -}}
{{- fail "clusterConfig has no identity section: run 'stretchlog init --config FILE' once, and use that file in all three clusters" -}}
{{- end -}}
{{- /* The operator validates the rest, but would lose its credentials to these errors first. */ -}}
{{- with omit $config "identity" "insecure" "peer_tls" "admin_token_file" "client_security" "regions" "tuning" -}}
{{- fail (printf "clusterConfig has the unknown keys %v" (keys . | sortAlpha)) -}}
{{- end -}}
{{- range $key := list "admin_token_file" "peer_tls" -}}
{{- if not (or $config.insecure (get $config $key)) -}}
{{- fail (printf "clusterConfig has neither %s nor 'insecure: true'" $key) -}}
{{- end -}}
{{- end -}}
{{- range $key := list "admin_port" "peer_port" -}}
{{- if not (dig "regions" $region "controller" $key 0 $config | int) -}}
{{- fail (printf "clusterConfig has no numeric regions.%s.controller.%s" $region $key) -}}
{{- end -}}
{{- end -}}
{{- if and (dig "regions" $region "remote_storage" "" $config) (not .Values.secrets.remoteStorage) -}}
{{- fail (printf "clusterConfig has regions.%s.remote_storage: set secrets.remoteStorage" $region) -}}
{{- end -}}
{{- toJson $config -}}
{{- end -}}

{{/* This region's controller entry, as JSON. */}}
{{- define "stretchlog.controller" -}}
{{- dig "regions" (toString .Values.region) "controller" dict (include "stretchlog.config" . | fromJson) | toJson -}}
{{- end -}}

{{/* Takes the component's name. */}}
{{- define "stretchlog.labels" -}}
app.kubernetes.io/name: stretchlog
app.kubernetes.io/component: {{ . }}
{{- end -}}

{{- define "stretchlog.firstBrokerId" -}}
{{- $firstId := int .Values.brokers.firstId -}}
{{- range $index, $name := keys (include "stretchlog.config" . | fromJson).regions | sortAlpha -}}
{{- if and (eq $firstId 0) (eq $name (toString $.Values.region)) -}}
{{- $firstId = add 101 (mul 100 $index) -}}
{{- end -}}
{{- end -}}
{{- $firstId -}}
{{- end -}}

{{/* Empty if not. The values of an upgrade with --reuse-values can lack the section. */}}
{{- define "stretchlog.hasLoadBalancer" -}}
{{- if (.Values.loadBalancer).enabled }}true{{ end -}}
{{- end -}}

{{/*
The port of the load balancer's Services that Metadata names. Empty if the image that writes
HAProxy's configuration is known to predate it, because brokers must advertise no closed port.
*/}}
{{- define "stretchlog.pinnedClientPort" -}}
{{- $configImage := (.Values.loadBalancer).configImage -}}
{{- $version := regexFind ":[0-9]+\\.[0-9]+\\.[0-9]+" ($configImage | default .Values.image) | trimPrefix ":" | default "0.0.0" -}}
{{- $isUnknown := semverCompare "<0.1.0" $version -}}
{{- if and $configImage $isUnknown -}}
{{- fail "loadBalancer.configImage needs its release as its tag, such as NAME:0.3.1 or NAME:0.3.1@sha256:DIGEST" -}}
{{- end -}}
{{- if or $isUnknown (semverCompare ">=0.3.1" $version) }}9095{{ end -}}
{{- end -}}

{{/*
The number of brokers that the load balancer routes to, or 0 without one. Brokers advertise their
Services until the operator has decommissioned or restarted them, which is after this upgrade.
*/}}
{{- define "stretchlog.routeCount" -}}
{{- $isNeeded := include "stretchlog.hasLoadBalancer" . -}}
{{- $count := $isNeeded | empty | ternary 0 (int .Values.brokers.count) -}}
{{- range (lookup "v1" "Pod" .Release.Namespace "").items -}}
{{- if and (hasPrefix "stretchlog-broker-" .metadata.name) (toJson .spec.containers | contains "stretchlog-client-$(NODE_ID)") -}}
{{- $isNeeded = "true" -}}
{{- end -}}
{{- end -}}
{{- if $isNeeded -}}
{{- $count = max $count (dig "spec" "replicas" 0 (lookup "apps/v1" "StatefulSet" .Release.Namespace "stretchlog-broker")) -}}
{{- end -}}
{{- $count -}}
{{- end -}}

{{/* The common fields of a Deployment's pods. Takes the root context, their values and their component. */}}
{{- define "stretchlog.podOptions" -}}
{{- $root := index . 0 -}}
{{- $options := index . 1 -}}
{{- $component := index . 2 -}}
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $options.nodeSelector }}
tolerations: {{ toJson $options.tolerations }}
priorityClassName: {{ quote $options.priorityClassName }}
affinity:
  podAntiAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      {{- range $key, $weight := dict "kubernetes.io/hostname" 100 "topology.kubernetes.io/zone" 50 }}
      - weight: {{ $weight }}
        podAffinityTerm:
          topologyKey: {{ $key }}
          labelSelector:
            matchLabels:
              {{- include "stretchlog.labels" $component | nindent 14 }}
      {{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  seccompProfile: {type: RuntimeDefault}
{{- end -}}

{{/* Takes the root context and the component's name. */}}
{{- define "stretchlog.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: stretchlog-{{ last . }}
  namespace: {{ (first .).Release.Namespace }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "stretchlog.labels" (last .) | nindent 6 }}
{{- end -}}
