# kubectl apply -k deploy/kubernetes. docs/deployment.md lists the two secrets that must exist.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: braid
resources: [services.yaml, coordinators.yaml, workers.yaml]
images:
  - name: braid
    newName: braid
    newTag: 0.6.0
# A change of the file renames the ConfigMap, which starts a rolling restart.
configMapGenerator:
  - name: braid
    files: [braid.toml]
