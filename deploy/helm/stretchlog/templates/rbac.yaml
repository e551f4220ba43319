apiVersion: v1
kind: ServiceAccount
metadata:
  name: stretchlog-operator
  namespace: {{ .Release.Namespace }}
---
# Nothing outside the namespace, no Secrets, and no way to delete a volume claim.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: stretchlog-operator
  namespace: {{ .Release.Namespace }}
rules:
  - apiGroups: [stretchlog.io]
    resources: [stretchlogregions, stretchlogregions/status]
    resourceNames: [stretchlog]
    verbs: [get, patch]
  - apiGroups: [apps]
    resources: [statefulsets]
    resourceNames: [stretchlog-broker, stretchlog-controller]
    verbs: [get, create, patch]
  - apiGroups: [""]
    resources: [pods]
    verbs: [get, list, create, patch, delete]
  - apiGroups: [""]
    resources: [pods/eviction]
    verbs: [create]
  - apiGroups: [""]
    resources: [configmaps]
    resourceNames: [stretchlog-admissions]
    verbs: [get, list, watch, patch]
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    verbs: [get, list, create, patch]
  - apiGroups: [""]
    resources: [configmaps]
    resourceNames: [stretchlog-progress]
    verbs: [get, create, patch]
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    verbs: [create]
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    resourceNames: [stretchlog-operator]
    verbs: [get, update, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: stretchlog-operator
  namespace: {{ .Release.Namespace }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: stretchlog-operator}
subjects:
  - {kind: ServiceAccount, name: stretchlog-operator, namespace: {{ quote .Release.Namespace }}}
