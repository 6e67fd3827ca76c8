apiVersion: v1
kind: Namespace
metadata:
  name: farsnap
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: driver, namespace: farsnap}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: farsnap-driver}
rules:
  - {apiGroups: [""], resources: [namespaces], resourceNames: [kube-system], verbs: [get]}
  - {apiGroups: [""], resources: [pods], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: farsnap-driver}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: farsnap-driver}
subjects: [{kind: ServiceAccount, name: driver, namespace: farsnap}]
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: sweeper, namespace: farsnap}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: farsnap-sweeper}
rules:
  - {apiGroups: [""], resources: [namespaces], resourceNames: [kube-system], verbs: [get]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [batch], resources: [jobs], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: farsnap-sweeper}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: farsnap-sweeper}
subjects: [{kind: ServiceAccount, name: sweeper, namespace: farsnap}]
