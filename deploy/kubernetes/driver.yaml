apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: farsnap}
spec:
  attachRequired: false
  podInfoOnMount: true # Without it, a pod could claim any namespace.
  fsGroupPolicy: None
  volumeLifecycleModes: [Ephemeral]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: driver, namespace: farsnap}
spec:
  selector:
    matchLabels: {app: farsnap-driver}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%}
  template:
    metadata:
      labels: {app: farsnap-driver}
    spec:
      serviceAccountName: driver
      priorityClassName: system-node-critical
      nodeSelector: {farsnap/agent: "true"}
      tolerations: [{operator: Exists}]
      hostPID: true # The driver reaches the agent and the pods' directories through /proc/1/root.
      containers:
        - name: driver
          image: farsnap-csi
          command: [/farsnap-csi, driver, $(NODE)]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          securityContext: {privileged: true, runAsUser: 0, readOnlyRootFilesystem: true}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/farsnap, readOnly: true}
            - {name: registry, mountPath: /registry}
            - {name: subtrees, mountPath: /subtrees}
      volumes:
        - {name: config, hostPath: {path: /etc/farsnap, type: Directory}}
        - {name: registry, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: subtrees, configMap: {name: subtrees, optional: true}}
