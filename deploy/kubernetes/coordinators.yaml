apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: braid-coordinator
spec:
  serviceName: braid-nodes
  replicas: 3
  podManagementPolicy: Parallel
  # The cluster's DNS may serve a pod's old address for 30 s, and two coordinators must stay reachable.
  minReadySeconds: 40
  selector:
    matchLabels: { app.kubernetes.io/name: braid, app.kubernetes.io/component: coordinator }
  template:
    metadata:
      labels: { app.kubernetes.io/name: braid, app.kubernetes.io/component: coordinator }
    spec:
      # The last majority of coordinators waits for final checkpoints, for at most 5 minutes.
      terminationGracePeriodSeconds: 330
      automountServiceAccountToken: false
      # Their variables, such as BRAID_PORT, would share the prefix of the node's options.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: braid, app.kubernetes.io/component: coordinator }
      containers:
        - name: coordinator
          image: braid
          args: [coordinator]
          envFrom:
            - secretRef: { name: braid-storage }
          env:
            - { name: BRAID_CONFIG, value: /etc/braid/braid.toml }
            - { name: BRAID_DATA_DIRECTORY, value: /var/lib/braid }
            - { name: BRAID_ID, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: BRAID_ADVERTISE, value: "$(BRAID_ID).braid-nodes:7401" }
            - { name: BRAID_HTTP_ADVERTISE, value: "$(BRAID_ID).braid-nodes:7400" }
          ports:
            - { name: https, containerPort: 7400 }
            - { name: nodes, containerPort: 7401 }
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /readyz }
            periodSeconds: 2
          livenessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            timeoutSeconds: 5
            failureThreshold: 6
          # No CPU limit: throttling can delay heartbeats past the lease of about 1 s.
          resources:
            requests: { cpu: "1", memory: 2Gi }
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/braid, readOnly: true }
            - { name: secrets, mountPath: /etc/braid-secrets, readOnly: true }
            - { name: data, mountPath: /var/lib/braid }
            - { name: cache, mountPath: /var/cache/braid }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: braid } }
        - { name: secrets, secret: { secretName: braid-secrets, defaultMode: 0440 } }
        - { name: cache, emptyDir: {} }
        - { name: tmp, emptyDir: {} }
  # The volume has the id that proves the end of the pod's predecessor. See docs/coordination.md.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 1Gi } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: braid-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: braid, app.kubernetes.io/component: coordinator }
