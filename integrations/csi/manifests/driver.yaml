# Connects Kubernetes to the fhv-csi service of each host, which this does not start.
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: fhv.csi
spec:
  attachRequired: true
  podInfoOnMount: false
---
apiVersion: v1
kind: Namespace
metadata:
  name: fhv-csi
  labels:
    pod-security.kubernetes.io/enforce: privileged  # For hostPath volumes.
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: registrar
  namespace: fhv-csi
spec:
  selector:
    matchLabels: {app: registrar}
  template:
    metadata:
      labels: {app: registrar}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      tolerations:
        - operator: Exists
      containers:
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.13.0
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path=/var/lib/kubelet/plugins/fhv.csi/csi.sock
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registry, mountPath: /registration}
      volumes:
        - name: socket
          hostPath: {path: /var/lib/kubelet/plugins/fhv.csi, type: Directory}
        - name: registry
          hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: controller
  namespace: fhv-csi
spec:
  replicas: 2
  selector:
    matchLabels: {app: controller}
  template:
    metadata:
      labels: {app: controller}
    spec:
      serviceAccountName: controller
      priorityClassName: system-cluster-critical
      securityContext: {runAsUser: 0}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: controller}
      containers:
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v5.2.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=10m, --worker-threads=16]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.8.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=1m]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v1.13.1
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=1m]
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.2.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=1m]
          volumeMounts: [{name: socket, mountPath: /csi}]
      volumes:
        - name: socket
          hostPath: {path: /var/lib/kubelet/plugins/fhv.csi, type: Directory}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: controller
  namespace: fhv-csi
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: fhv-csi-controller
rules:
  - apiGroups: [""]
    resources: [persistentvolumes]
    verbs: [get, list, watch, create, patch, delete]
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    verbs: [get, list, watch, update]
  - apiGroups: [""]
    resources: [persistentvolumeclaims/status]
    verbs: [patch]
  - apiGroups: [""]
    resources: [nodes, pods]
    verbs: [get, list, watch]
  - apiGroups: [""]
    resources: [events]
    verbs: [list, watch, create, update, patch]
  - apiGroups: [storage.k8s.io]
    resources: [storageclasses, csinodes, volumeattributesclasses]
    verbs: [get, list, watch]
  - apiGroups: [storage.k8s.io]
    resources: [volumeattachments, volumeattachments/status]
    verbs: [get, list, watch, patch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshots, volumesnapshotclasses]
    verbs: [get, list, watch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshotcontents, volumesnapshotcontents/status]
    verbs: [get, list, watch, update, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: fhv-csi-controller
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: fhv-csi-controller}
subjects: [{kind: ServiceAccount, name: controller, namespace: fhv-csi}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: leader-election
  namespace: fhv-csi
rules:
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    verbs: [get, list, watch, create, update, delete]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: leader-election
  namespace: fhv-csi
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: leader-election}
subjects: [{kind: ServiceAccount, name: controller, namespace: fhv-csi}]
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: fhv-disk
provisioner: fhv.csi
allowVolumeExpansion: true
parameters:
  kind: block
  csi.storage.k8s.io/fstype: ext4
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: fhv-tree
provisioner: fhv.csi
allowVolumeExpansion: true
parameters:
  kind: file
