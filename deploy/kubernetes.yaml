# Three nodes under Kubernetes. docs/DEPLOYMENT.md says how to make the secret, and how to found the cluster.
# There is no Job for "ledgerline init": applied again after the volumes were lost, it would begin an empty database.
apiVersion: v1
kind: Service
metadata:
  name: ledgerline-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes must find each other to become ready
  selector: {app.kubernetes.io/name: ledgerline}
  ports: [{name: ledgerline, port: 5433}]
---
apiVersion: v1
kind: Service
metadata:
  name: ledgerline
spec:
  selector: {app.kubernetes.io/name: ledgerline}
  ports: [{name: ledgerline, port: 5433}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ledgerline
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ledgerline}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ledgerline
spec:
  serviceName: ledgerline-nodes
  replicas: 3
  podManagementPolicy: Parallel # no node is ready before a second one runs
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: ledgerline}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ledgerline}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20 # a node hands its leaderships over in 14 s at most
      securityContext:
        runAsNonRoot: true
        runAsUser: 5433
        fsGroup: 5433
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: ledgerline}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ledgerline}
      containers:
        - name: ledgerline
          image: ledgerline # build the Dockerfile, and name your registry here
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZONE # empty unless the pod has this label, which matters with more than three nodes
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          args:
            - start
            - --dir=/var/lib/ledgerline/data
            - --certs=/etc/ledgerline/certs
            - --listen=0.0.0.0:5433
            - --advertise=$(POD).ledgerline-nodes:5433
            # The founders. The list stays the same when there are more replicas.
            - --join=ledgerline-0.ledgerline-nodes:5433,ledgerline-1.ledgerline-nodes:5433,ledgerline-2.ledgerline-nodes:5433
            - --zone=$(ZONE)
            - --memory=6GB
            - --log-format=json
          ports: [{name: ledgerline, containerPort: 5433}]
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          readinessProbe:
            httpGet: {path: /ready, port: ledgerline, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          # Not /ready: in an outage every node would be killed, and that cures nothing.
          startupProbe:
            tcpSocket: {port: ledgerline}
            failureThreshold: 360
          livenessProbe:
            tcpSocket: {port: ledgerline}
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/ledgerline}
            - {name: certs, mountPath: /etc/ledgerline/certs, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: certs
          secret: {secretName: ledgerline-certs, defaultMode: 288} # 0440: a node refuses a key that all can read
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
