# The nodes' own names. They must resolve before init, when no pod is ready.
apiVersion: v1
kind: Service
metadata: {name: nodes, namespace: tidemark}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidemark}
  ports: [{name: grpc, port: 7400}, {name: https, port: 7500}]
---
# The address for clients. It has only the ready pods.
apiVersion: v1
kind: Service
metadata: {name: kv, namespace: tidemark}
spec:
  selector: {app.kubernetes.io/name: tidemark}
  ports: [{name: grpc, port: 7400}, {name: https, port: 7500}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark, namespace: tidemark}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app.kubernetes.io/name: tidemark}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidemark, namespace: tidemark}
spec:
  serviceName: nodes
  replicas: 3
  # No pod is ready until a majority runs, so none may wait for its predecessor.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app.kubernetes.io/name: tidemark}}
  template:
    metadata: {labels: {app.kubernetes.io/name: tidemark}}
    spec:
      automountServiceAccountToken: false
      # The variables of a service named tidemark would look like flags.
      enableServiceLinks: false
      # The preStop delay, plus --shutdown-timeout.
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app.kubernetes.io/name: tidemark}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app.kubernetes.io/name: tidemark}}
      containers:
        - name: tidemark
          image: tidemark:v1.0.0 # Replace it with the image that you have built from the Dockerfile.
          args:
            - start
            - --data-dir=/var/lib/tidemark/data
            - --certs-dir=/etc/tidemark/certs
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7500
            - --advertise=$(POD_NAME).nodes.tidemark.svc.cluster.local:7400
            - --join=tidemark-0.nodes.tidemark.svc.cluster.local:7400,tidemark-1.nodes.tidemark.svc.cluster.local:7400,tidemark-2.nodes.tidemark.svc.cluster.local:7400
            - --memory=6GiB
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # It is empty, which means no zone, unless Kubernetes copies this label from the machine to the pod.
            - name: TIDEMARK_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # For the commands of "kubectl exec".
            - name: TIDEMARK_CERTS_DIR
              value: /etc/tidemark/certs
          envFrom:
            # TIDEMARK_REGION and TIDEMARK_CLUSTER_ID.
            - configMapRef: {name: tidemark}
            # The AWS_* variables of backup and restore. "kubectl exec" cannot set variables.
            - secretRef: {name: tidemark-backup, optional: true}
          ports: [{name: grpc, containerPort: 7400}, {name: https, containerPort: 7500}]
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 12
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          # A terminating pod keeps getting connections until its removal from the service has propagated.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          # --memory is three quarters of the limit. A node can exceed it by a quarter.
          resources:
            requests: {cpu: 2, memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: certs, mountPath: /etc/tidemark/certs, readOnly: true}
            # import copies its standard input to a temporary file.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: certs
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: tidemark-node
                  items: [{key: ca.crt, path: ca.crt}, {key: tls.crt, path: node.crt}, {key: tls.key, path: node.key}]
              - secret:
                  name: tidemark-operator
                  items: [{key: tls.crt, path: client.operator.crt}, {key: tls.key, path: client.operator.key}]
              - secret:
                  name: tidemark-tokens
                  optional: true
                  items: [{key: tokens, path: tokens}]
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
