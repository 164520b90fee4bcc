{{- include "insitu.checkFleet" . }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: insitu-registrar
  labels: {{- include "insitu.labels" "registrar" | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ .Release.Namespace }}-insitu-registrar
  labels: {{- include "insitu.labels" "registrar" | nindent 4 }}
rules:
  - {apiGroups: [authentication.k8s.io], resources: [tokenreviews], verbs: [create]}
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ .Release.Namespace }}-insitu-registrar
  labels: {{- include "insitu.labels" "registrar" | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ .Release.Namespace }}-insitu-registrar}
subjects:
  - {kind: ServiceAccount, name: insitu-registrar, namespace: {{ .Release.Namespace }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: insitu-registrar
  labels: {{- include "insitu.labels" "registrar" | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "insitu.labels" "registrar" | nindent 6 }}
{{- /* Each has a StatefulSet of its own, so that no pod and no kubelet gets the key of another. */}}
{{- range .Values.fleet.registrars }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ .name }}
  labels: {{- include "insitu.labels" "registrar" | nindent 4 }}
data:
  agent.toml: {{ b64enc .config }}
  credential.pem: {{ b64enc .credential }}
  inventory.signed: {{ $.Values.fleet.inventory }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
  labels: {{- include "insitu.labels" "registrar" | nindent 4 }}
spec:
  clusterIP: None
  # A registrar becomes ready through the others.
  publishNotReadyAddresses: true
  selector:
    {{- include "insitu.labels" "registrar" | nindent 4 }}
    app.kubernetes.io/instance: {{ .name }}
  ports:
    - {name: agent, port: {{ last (splitList ":" .address) }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
  labels: {{- include "insitu.labels" "registrar" | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ .name }}
  selector:
    matchLabels:
      {{- include "insitu.labels" "registrar" | nindent 6 }}
      app.kubernetes.io/instance: {{ .name }}
  template:
    metadata:
      labels:
        {{- include "insitu.labels" "registrar" | nindent 8 }}
        app.kubernetes.io/instance: {{ .name }}
      annotations:
        # A running agent reloads its credential and its inventory.
        checksum/config: {{ sha256sum .config }}
    spec:
      serviceAccountName: insitu-registrar
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $.Values.registrar.nodeSelector }}
      tolerations: {{ toJson $.Values.registrar.tolerations }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "insitu.labels" "registrar" | nindent 20 }}
      {{- include "insitu.unprivilegedUser" $ | nindent 6 }}
      containers:
        - name: registrar
          {{- include "insitu.container" $ | nindent 10 }}
          {{- include "insitu.readinessProbe" $ | nindent 10 }}
          resources: {{ toJson $.Values.registrar.resources }}
          args: [agent, --config=/etc/insitu/agent.toml]
          volumeMounts:
            - {name: config, mountPath: /etc/insitu, readOnly: true}
            - {name: state, mountPath: /var/lib/insitu}
      volumes:
        - {name: config, secret: {secretName: {{ .name }}, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $.Values.registrar.storageSize }}}}
        {{- with $.Values.registrar.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
{{- end }}
