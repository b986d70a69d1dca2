# Needs Kubernetes's snapshot controller and its resource definitions.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: fhv
driver: fhv.csi
deletionPolicy: Delete
