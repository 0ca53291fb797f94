apiVersion: apps/v1
kind: Deployment
metadata:
  name: braid-worker
spec:
  replicas: 4
  # A rollout has at most 20 waves. New pods start first, and take the tasks of those that drain.
  strategy:
    rollingUpdate: { maxSurge: 5%, maxUnavailable: 0 }
  # Kubernetes does not wait for draining pods, so this must cover the drain of one wave.
  minReadySeconds: 60
  selector:
    matchLabels: { app.kubernetes.io/name: braid, app.kubernetes.io/component: worker }
  template:
    metadata:
      labels: { app.kubernetes.io/name: braid, app.kubernetes.io/component: worker }
    spec:
      # SIGTERM drains the worker, for at most its drain-timeout of 5 minutes.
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
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: braid, app.kubernetes.io/component: worker }
      containers:
        - name: worker
          image: braid
          args: [worker]
          envFrom:
            - secretRef: { name: braid-storage }
          env:
            - { name: BRAID_CONFIG, value: /etc/braid/braid.toml }
            - { name: BRAID_ID, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            # A name would resolve to the previous pod for as long as DNS caches it.
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: BRAID_ADVERTISE, value: "$(POD_IP):7401" }
            - { name: BRAID_HTTP_ADVERTISE, value: "$(POD_IP):7400" }
            - { name: BRAID_RACK, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: BRAID_THREADS, valueFrom: { resourceFieldRef: { resource: requests.cpu } } }
            # The default would be half of the machine's disk, for each pod on it.
            - { name: BRAID_DISK_CACHE_MIB, value: "32768" }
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
            requests: { cpu: "4", memory: 16Gi, ephemeral-storage: 36Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/braid, readOnly: true }
            - { name: secrets, mountPath: /etc/braid-secrets, readOnly: true }
            - { name: cache, mountPath: /var/cache/braid }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: braid } }
        - { name: secrets, secret: { secretName: braid-secrets, defaultMode: 0440 } }
        - { name: cache, emptyDir: { sizeLimit: 36Gi } }
        - { name: tmp, emptyDir: {} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: braid-worker
spec:
  maxUnavailable: 5%
  selector:
    matchLabels: { app.kubernetes.io/name: braid, app.kubernetes.io/component: worker }
