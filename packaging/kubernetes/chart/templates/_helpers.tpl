{{/* The labels of the component whose name is the argument. */}}
{{- define "insitu.labels" -}}
app.kubernetes.io/name: insitu
app.kubernetes.io/component: {{ . }}
{{- end }}

{{/* What all containers have in common. */}}
{{- define "insitu.container" -}}
image: {{ required "set `image` to the image of packaging/kubernetes/Containerfile" .Values.image | quote }}
imagePullPolicy: {{ .Values.imagePullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
  readOnlyRootFilesystem: true
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "insitu.unprivilegedUser" -}}
securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532}
{{- end }}

{{- define "insitu.readinessProbe" -}}
ports:
  - {name: metrics, containerPort: {{ int .Values.fleet.metricsPort }}}
readinessProbe:
  httpGet: {path: /ready, port: metrics}
  periodSeconds: 2
{{- end }}

{{/* Fails unless the inventory that `fleet` comes from fits this release. */}}
{{- define "insitu.checkFleet" -}}
{{- $fleet := .Values.fleet }}
{{- if not $fleet }}
{{- fail "`fleet` is empty: pass the output of `insitu pool helm-values` with --values" }}
{{- end }}
{{- if not (hasPrefix (printf "%s/" .Release.Namespace) $fleet.serviceAccount) }}
{{- fail (printf "the pool's `service_account` %s is not in the namespace %s" $fleet.serviceAccount .Release.Namespace) }}
{{- end }}
{{- if not $fleet.metricsPort }}
{{- fail "the readiness probes need `metrics_listen` in the inventory's [defaults]" }}
{{- end }}
{{- range $fleet.registrars }}
{{- $host := printf "%s.%s.svc" .name $.Release.Namespace }}
{{- if not (hasPrefix $host .address) }}
{{- fail (printf "the address of registrar %s must be that of its Service, %s:PORT" .name $host) }}
{{- end }}
{{- end }}
{{- end }}
