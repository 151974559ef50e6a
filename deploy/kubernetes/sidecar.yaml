# An application whose pods each have an ephemeral node. The stable nodes are those of roamkv.yaml: see docs/operations.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: roamkv-sidecar
data:
  roamkv.toml: |
    ephemeral = true
    credentials_dir = "/etc/roamkv/credentials"
    listen_address = "0.0.0.0:7400"
    join = ["roamkv-0.roamkv-peers:7400", "roamkv-1.roamkv-peers:7400", "roamkv-2.roamkv-peers:7400"]
    client_address = "localhost:7401"
    http_address = "0.0.0.0:7402"
    password_file = "/etc/roamkv/clients/password"
    read_only_password_file = "/etc/roamkv/clients/read-only-password"
    tls_cert_file = "/etc/roamkv/clients/server.crt"
    tls_key_file = "/etc/roamkv/clients/server.key"
    max_memory_bytes = "256MiB"
    drain_timeout = "20s"
    log_format = "json"
---
# Any number of these pods may start or stop at once, so they need no disruption budget.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: application
spec:
  replicas: 4
  selector:
    matchLabels: {app.kubernetes.io/name: application}
  template:
    metadata:
      labels: {app.kubernetes.io/name: application}
    spec:
      terminationGracePeriodSeconds: 60 # above the application's own shutdown plus drain_timeout
      automountServiceAccountToken: false
      enableServiceLinks: false # they would define ROAMKV_* variables
      # No shareProcessNamespace: the application could then read the node's credentials.
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      # These start in order before the application, and stop in reverse order after it.
      initContainers:
        - name: exit-watcher
          image: roamkv:latest
          args: [watch-exit, /run/roamkv/watcher]
          restartPolicy: Always
          resources:
            requests: {cpu: 50m, memory: 64Mi}
            limits: {memory: 64Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: watcher, mountPath: /run/roamkv}
            - {name: credentials, mountPath: /etc/roamkv/credentials, readOnly: true}
        - name: roamkv
          image: roamkv:latest
          args: [serve, --config, /etc/roamkv/config/roamkv.toml]
          restartPolicy: Always
          # Without ROAMKV_NAME, each start takes the pod's name and a random suffix.
          env:
            - name: ROAMKV_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - {name: ROAMKV_ADVERTISE_ADDRESS, value: "[$(POD_IP)]:7400"}
            - {name: ROAMKV_EXIT_WATCHER_FILE, value: /run/roamkv/watcher}
            # For 'kubectl exec POD -c roamkv -- roamkv status'.
            - {name: ROAMKV_ADDRESS, value: "localhost:7402"}
            - {name: ROAMKV_CA_FILE, value: /etc/roamkv/clients/server-ca.crt}
            - {name: ROAMKV_PASSWORD_FILE, value: /etc/roamkv/clients/password}
          ports:
            - {name: peers, containerPort: 7400}
            - {name: roamkv-https, containerPort: 7402}
          # The application starts once the node has joined.
          startupProbe:
            httpGet: {path: /readyz, port: roamkv-https, scheme: HTTPS}
            periodSeconds: 1
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: roamkv-https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: roamkv-https, scheme: HTTPS}
            periodSeconds: 2
          # No CPU limit: a throttled node can miss its lease renewals.
          resources:
            requests: {cpu: 500m, memory: 1536Mi}
            limits: {memory: 1536Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: watcher, mountPath: /run/roamkv}
            - {name: config, mountPath: /etc/roamkv/config, readOnly: true}
            - {name: credentials, mountPath: /etc/roamkv/credentials, readOnly: true}
            - {name: clients, mountPath: /etc/roamkv/clients, readOnly: true}
      containers:
        # Yours. It connects to localhost:7401 with TLS, and gets only the password and the certificate authority.
        - name: application
          image: application:latest
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: application, mountPath: /etc/roamkv, readOnly: true}
      volumes:
        - {name: watcher, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: config, configMap: {name: roamkv-sidecar}}
        - {name: credentials, secret: {secretName: roamkv-credentials, defaultMode: 0440}}
        - {name: clients, secret: {secretName: roamkv-clients, defaultMode: 0440}}
        - name: application
          secret:
            secretName: roamkv-clients
            defaultMode: 0440
            items: [{key: password, path: password}, {key: server-ca.crt, path: server-ca.crt}]
