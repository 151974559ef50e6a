# Creates the cluster on the volume of pod roamkv-0. Run it once, by hand, before
# roamkv.yaml. Keep it out of continuous delivery: a replaced volume does not
# need it. Afterwards delete the job only, never the claim.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-roamkv-0
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 20Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: roamkv-init
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: roamkv:latest
          args:
            - init
            - --name=roamkv-0
            - --coordinators=roamkv-0,roamkv-1,roamkv-2
            - --data-dir=/var/lib/roamkv/data
            - --credentials-dir=/etc/roamkv/credentials
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/roamkv}
            - {name: credentials, mountPath: /etc/roamkv/credentials, readOnly: true}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: data-roamkv-0}}
        - {name: credentials, secret: {secretName: roamkv-credentials, defaultMode: 0440}}
