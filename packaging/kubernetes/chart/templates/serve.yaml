{{- include "insitu.checkFleet" . }}
{{- $serve := .Values.serve }}
{{- $installed := lookup "v1" "Secret" .Release.Namespace "insitu-serve" }}
apiVersion: v1
kind: Secret
metadata:
  name: insitu-serve
  labels: {{- include "insitu.labels" "serve" | nindent 4 }}
data:
  token: {{ dig "data" "token" (randAlphaNum 32 | b64enc) $installed }}
  client.toml: {{ b64enc "inventory = \"/var/lib/insitu/inventory.signed\"\n" }}
  credential.pem: {{ b64enc .Values.fleet.userCredential }}
  inventory.signed: {{ .Values.fleet.inventory }}
  rules.toml: {{ b64enc $serve.rules | quote }}
{{- if $serve.tlsSecret }}
---
apiVersion: v1
kind: Service
metadata:
  name: insitu
  labels: {{- include "insitu.labels" "serve" | nindent 4 }}
spec:
  selector: {{- include "insitu.labels" "serve" | nindent 4 }}
  ports:
    - {name: https, port: 7480}
{{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: insitu-serve
  labels: {{- include "insitu.labels" "serve" | nindent 4 }}
spec:
  replicas: {{ int $serve.replicas }}
  selector:
    matchLabels: {{- include "insitu.labels" "serve" | nindent 6 }}
  template:
    metadata:
      labels: {{- include "insitu.labels" "serve" | nindent 8 }}
      annotations:
        checksum/inventory: {{ sha256sum .Values.fleet.inventory }}
    spec:
      automountServiceAccountToken: false
      # The Service `insitu` would add INSITU_ variables.
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson $serve.nodeSelector }}
      tolerations: {{ toJson $serve.tolerations }}
      {{- include "insitu.unprivilegedUser" . | nindent 6 }}
      containers:
        - name: serve
          {{- include "insitu.container" . | nindent 10 }}
          resources: {{ toJson $serve.resources }}
          args:
            - serve
            # The agents read this container's output.
            - --hide-token
            {{- if $serve.rules }}
            - --rules=/etc/insitu/rules.toml
            {{- end }}
            {{- if $serve.tlsSecret }}
            - --listen=0.0.0.0:7480
            - --tls-certificate=/etc/tls/tls.crt
            - --tls-key=/etc/tls/tls.key
            {{- $service := printf "insitu.%s" .Release.Namespace }}
            {{- range concat $serve.hostNames (list (printf "%s.svc" $service) (printf "%s.svc.cluster.local" $service) $service) }}
            - --host-name={{ . }}
            {{- end }}
            {{- end }}
            {{- range $serve.extraArgs }}
            - {{ quote . }}
            {{- end }}
          {{- if $serve.tlsSecret }}
          readinessProbe:
            tcpSocket: {port: 7480}
            periodSeconds: 2
          {{- end }}
          env:
            - {name: INSITU_CONFIG, value: /etc/insitu/client.toml}
            - {name: XDG_STATE_HOME, value: /var/lib/insitu}
            - {name: INSITU_TOKEN, valueFrom: {secretKeyRef: {name: insitu-serve, key: token}}}
          volumeMounts:
            - {name: config, mountPath: /etc/insitu, readOnly: true}
            # A client stores each newer list of nodes beside its inventory.
            - {name: state, mountPath: /var/lib/insitu}
            - {name: config, mountPath: /var/lib/insitu/inventory.signed, subPath: inventory.signed, readOnly: true}
            {{- if $serve.tlsSecret }}
            - {name: tls, mountPath: /etc/tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: config, secret: {secretName: insitu-serve, defaultMode: 0440}}
        - {name: state, emptyDir: {}}
        {{- if $serve.tlsSecret }}
        - {name: tls, secret: {secretName: {{ quote $serve.tlsSecret }}, defaultMode: 0440}}
        {{- end }}
