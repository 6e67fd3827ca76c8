apiVersion: apps/v1
kind: Deployment
metadata: {name: sweeper, namespace: farsnap}
spec:
  selector:
    matchLabels: {app: farsnap-sweeper}
  template:
    metadata:
      labels: {app: farsnap-sweeper}
    spec:
      serviceAccountName: sweeper
      priorityClassName: system-cluster-critical
      nodeSelector: {farsnap/agent: "true"}
      hostNetwork: true # It reaches the catalog nodes as the node's agent does.
      containers:
        - name: sweeper
          image: farsnap-csi
          command: [/farsnap-csi, sweep]
          securityContext:
            runAsUser: 0 # The worker's key is root's.
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/farsnap, readOnly: true}
      volumes:
        - {name: config, hostPath: {path: /etc/farsnap, type: Directory}}
