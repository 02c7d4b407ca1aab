{{- if not .Values.nodes }}
{{- fail "nodes is empty, expected one entry for each of this region's nodes" }}
{{- end }}
{{- range $node := .Values.nodes }}
{{- if not (regexMatch "^[a-z]([a-z0-9-]{0,43}[a-z0-9])?$" (toString $node.name)) }}
{{- fail (printf "nodes has the name %q, expected up to 45 lower-case letters, digits and hyphens" (toString $node.name)) }}
{{- end }}
{{- $selector := dict "app.kubernetes.io/name" "skyway" "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" $node.name }}
---
apiVersion: v1
kind: Service
metadata:
  name: skyway-{{ $node.name }}
  labels: {{ toJson $selector }}
  annotations: {{ toJson ($node.annotations | default dict) }}
spec:
  type: {{ $.Values.serviceType }}
  # A node becomes ready only after its peers have reached it, and a waiting one takes recovery commands.
  publishNotReadyAddresses: true
  selector: {{ toJson $selector }}
  ports:
    - {name: peer, port: {{ $.Values.ports.peer }}, protocol: TCP}
    - {name: peer-udp, port: {{ $.Values.ports.peer }}, protocol: UDP}
    - {name: api, port: {{ $.Values.ports.api }}, protocol: TCP}
    - {name: grpc, port: {{ $.Values.ports.grpc }}, protocol: TCP}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: skyway-{{ $node.name }}
  labels: {{ toJson $selector }}
spec:
  serviceName: skyway-{{ $node.name }}
  replicas: 1
  # With OrderedReady, a node that waits for its peers would block its own rollback.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $selector }}
  template:
    metadata:
      labels: {{ toJson $selector }}
    spec:
      automountServiceAccountToken: false
      # Kubernetes would add variables that start with SKYWAY_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 35
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      nodeSelector: {{ toJson $.Values.nodeSelector }}
      tolerations: {{ toJson $.Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: skyway
          image: {{ required "image.repository is empty, expected the image's name" $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}
          args: [node, --cluster=/etc/skyway/cluster, --name={{ $node.name }}, --data=/var/lib/skyway/{{ $node.name }}]
          {{- with $.Values.environment }}
          env:
            {{- range $name, $value := . }}
            - {name: {{ $name }}, value: {{ toString $value | quote }}}
            {{- end }}
          {{- end }}
          ports:
            - {name: api, containerPort: {{ $.Values.ports.api }}}
          resources: {{ toJson $.Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          startupProbe:
            httpGet: {path: /v1/live, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /v1/live, port: api, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /v1/health, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: cluster, mountPath: /etc/skyway/cluster, readOnly: true}
            - {name: data, mountPath: /var/lib/skyway}
            - {name: memory, mountPath: /dev/shm}
            - {name: home, mountPath: /home/skyway}
            - {name: tmp, mountPath: /tmp}
      volumes:
        # Kubernetes updates these files in place, so renewed certificates need no restart.
        - name: cluster
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: {{ $.Values.clusterSecret }}}
              - secret:
                  name: {{ $node.name }}-tls
                  items:
                    - {key: node.crt, path: nodes/{{ $node.name }}/node.crt}
                    - {key: node.key, path: nodes/{{ $node.name }}/node.key}
        # The restart record and the machine marker outlive a container. A new pod counts as a new machine.
        - {name: memory, emptyDir: {medium: Memory, sizeLimit: 64Mi}}
        - {name: home, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.storage.size }}}
{{- end }}
