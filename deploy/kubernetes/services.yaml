# Gives each coordinator a DNS name, before it is ready. Workers advertise their IP addresses.
# With them in it, the service would exceed the 1,000 addresses of an Endpoints object.
apiVersion: v1
kind: Service
metadata:
  name: braid-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: braid, app.kubernetes.io/component: coordinator }
  ports:
    - { name: https, port: 7400 }
    - { name: nodes, port: 7401 }
---
# For reads and the dashboard. A client that verifies this name needs http-certificate-file.
apiVersion: v1
kind: Service
metadata:
  name: braid
spec:
  selector: { app.kubernetes.io/name: braid, app.kubernetes.io/component: worker }
  ports:
    - { name: https, port: 7400 }
