# A roamkv cluster. It needs two secrets and once/create-cluster.yaml first: see docs/operations.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: roamkv
data:
  roamkv.toml: |
    data_dir = "/var/lib/roamkv/data"
    credentials_dir = "/etc/roamkv/credentials"
    listen_address = "0.0.0.0:7400"
    join = ["roamkv-0.roamkv-peers:7400", "roamkv-1.roamkv-peers:7400", "roamkv-2.roamkv-peers:7400"]
    client_address = "0.0.0.0:7401"
    http_address = "0.0.0.0:7402"
    password_file = "/etc/roamkv/clients/password"
    read_only_password_file = "/etc/roamkv/clients/read-only-password"
    tls_cert_file = "/etc/roamkv/clients/server.crt"
    tls_key_file = "/etc/roamkv/clients/server.key"
    max_memory_bytes = "1GiB"
    drain_timeout = "10m"
    log_format = "json"
---
# Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: roamkv-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: roamkv}
  ports:
    - {name: peers, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: roamkv
spec:
  # A token is valid only on the node that issued it, so a client's connections must share a node.
  sessionAffinity: ClientIP
  # The affinity ends this long after a client's last new connection. This is the maximum.
  sessionAffinityConfig: {clientIP: {timeoutSeconds: 86400}}
  selector: {app.kubernetes.io/name: roamkv}
  ports:
    - {name: redis, port: 7401}
    - {name: https, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: roamkv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: roamkv}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: roamkv
spec:
  serviceName: roamkv-peers
  replicas: 3
  # After a full outage, no node is ready until the others have started.
  podManagementPolicy: Parallel
  # With Parallel, RollingUpdate stops a pod even while another is down. Run ./roll instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: roamkv}
  template:
    metadata:
      labels: {app.kubernetes.io/name: roamkv}
    spec:
      terminationGracePeriodSeconds: 660 # above drain_timeout
      shareProcessNamespace: true # so that the exit watcher can tell a starved node from a frozen one
      automountServiceAccountToken: false
      enableServiceLinks: false # they would define ROAMKV_* variables
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: roamkv}
      # With fewer than three zones, remove this and take ROAMKV_ZONE from spec.nodeName.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: roamkv}
      # A sidecar, because the memory limit kills every process of a container.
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
      containers:
        - name: roamkv
          image: roamkv:latest
          args: [serve, --config, /etc/roamkv/config/roamkv.toml]
          env:
            - name: ROAMKV_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # Kubernetes 1.35 and later copy this label from the host. Without it a fourth pod
            # is refused. spec.nodeName then works, but protects only against the loss of a host.
            - name: ROAMKV_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # The brackets suit IPv4 and IPv6.
            - {name: ROAMKV_ADVERTISE_ADDRESS, value: "[$(POD_IP)]:7400"}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # Clients that fail over verify this name, so the certificate has *.roamkv-peers.NAMESPACE.svc.
            - {name: ROAMKV_ADVERTISE_CLIENT_HOST, value: "$(ROAMKV_NAME).roamkv-peers.$(POD_NAMESPACE).svc"}
            - {name: ROAMKV_EXIT_WATCHER_FILE, value: /run/roamkv/watcher}
            # For 'kubectl exec POD -- roamkv status'.
            - {name: ROAMKV_ADDRESS, value: "localhost:7402"}
            - {name: ROAMKV_CA_FILE, value: /etc/roamkv/clients/server-ca.crt}
            - {name: ROAMKV_PASSWORD_FILE, value: /etc/roamkv/clients/password}
          ports:
            - {name: peers, containerPort: 7400}
            - {name: redis, containerPort: 7401}
            - {name: https, containerPort: 7402}
          # The port opens after the node has read its log.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          # No CPU limit: a throttled node can miss its lease renewals.
          resources:
            requests: {cpu: "1", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/roamkv}
            - {name: watcher, mountPath: /run/roamkv}
            - {name: config, mountPath: /etc/roamkv/config, readOnly: true}
            - {name: credentials, mountPath: /etc/roamkv/credentials, readOnly: true}
            - {name: clients, mountPath: /etc/roamkv/clients, readOnly: true}
      volumes:
        - {name: watcher, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: config, configMap: {name: roamkv}}
        - {name: credentials, secret: {secretName: roamkv-credentials, defaultMode: 0440}}
        - {name: clients, secret: {secretName: roamkv-clients, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
