{{- include "insitu.checkFleet" . }}
{{- $serviceAccount := base .Values.fleet.serviceAccount }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $serviceAccount }}
  labels: {{- include "insitu.labels" "agent" | nindent 4 }}
# The pod mounts its tokens only into the agent's container.
automountServiceAccountToken: false
{{- if .Values.fleet.podLabels }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ .Release.Namespace }}-insitu-agent
  labels: {{- include "insitu.labels" "agent" | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ .Release.Namespace }}-insitu-agent
  labels: {{- include "insitu.labels" "agent" | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ .Release.Namespace }}-insitu-agent}
subjects:
  - {kind: ServiceAccount, name: {{ $serviceAccount }}, namespace: {{ .Release.Namespace }}}
{{- end }}
---
apiVersion: v1
kind: Secret
metadata:
  name: insitu-agent
  labels: {{- include "insitu.labels" "agent" | nindent 4 }}
data:
  join-token: {{ b64enc .Values.fleet.joinToken }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: insitu-agent
  labels: {{- include "insitu.labels" "agent" | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "insitu.labels" "agent" | nindent 6 }}
  template:
    metadata:
      labels: {{- include "insitu.labels" "agent" | nindent 8 }}
    spec:
      serviceAccountName: {{ $serviceAccount }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      # A member's address must outlive its pod.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {{ toJson .Values.fleet.nodeSelector }}
      tolerations: {{ toJson .Values.agent.tolerations }}
      priorityClassName: {{ quote .Values.agent.priorityClassName }}
      # Root owns the containers' logs.
      securityContext: {runAsUser: 0, runAsGroup: 0, supplementalGroups: {{ toJson .Values.agent.supplementalGroups }}}
      containers:
        - name: agent
          {{- include "insitu.container" . | nindent 10 }}
          {{- include "insitu.readinessProbe" . | nindent 10 }}
          resources: {{ toJson .Values.agent.resources }}
          args:
            - agent
            - --join-token-file=/etc/insitu/join-token
            - --service-account-token-file=/etc/insitu/service-account-token
            - --name=$(NODE_NAME)
            - --address=$(NODE_IP):{{ int .Values.agent.port }}
            - --state-directory=/var/lib/insitu
            {{- if .Values.keepPodLogs.enabled }}
            - --kept-pod-logs=/var/log/pods
            {{- end }}
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: NODE_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          volumeMounts:
            - {name: tokens, mountPath: /etc/insitu, readOnly: true}
            - {name: api-access, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
            - {name: state, mountPath: /var/lib/insitu}
            {{- range $index, $path := .Values.agent.hostDirectories }}
            - {name: host-{{ $index }}, mountPath: {{ quote $path }}, readOnly: true, mountPropagation: HostToContainer}
            {{- end }}
        {{- if .Values.keepPodLogs.enabled }}
        - name: keep-pod-logs
          {{- include "insitu.container" . | nindent 10 }}
          resources: {{ toJson .Values.keepPodLogs.resources }}
          args:
            - keep-pod-logs
            - --max-age={{ .Values.keepPodLogs.maxAge }}
            - --max-size={{ .Values.keepPodLogs.maxSize }}
            - --min-free-percent={{ int .Values.keepPodLogs.minFreePercent }}
          # A hard link cannot cross mounts.
          volumeMounts:
            - {name: writable-logs, mountPath: /var/log}
        {{- end }}
      volumes:
        {{- if .Values.keepPodLogs.enabled }}
        - {name: writable-logs, hostPath: {path: /var/log, type: Directory}}
        {{- end }}
        - name: api-access
          projected:
            defaultMode: 0400
            sources:
              - configMap: {name: kube-root-ca.crt}
              - serviceAccountToken: {path: token}
        - name: tokens
          projected:
            defaultMode: 0400
            sources:
              - secret: {name: insitu-agent}
              - serviceAccountToken: {audience: insitu, expirationSeconds: 600, path: service-account-token}
        - {name: state, hostPath: {path: {{ quote .Values.agent.stateDirectory }}, type: DirectoryOrCreate}}
        {{- range $index, $path := .Values.agent.hostDirectories }}
        - {name: host-{{ $index }}, hostPath: {path: {{ quote $path }}, type: DirectoryOrCreate}}
        {{- end }}
