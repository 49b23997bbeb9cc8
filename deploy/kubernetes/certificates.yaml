# A CA of the cluster's own, and its certificates. They need cert-manager. A certificate's role is its organizational unit.
apiVersion: cert-manager.io/v1
kind: Issuer
metadata: {name: self-signed, namespace: tidemark}
spec:
  selfSigned: {}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: tidemark-ca, namespace: tidemark}
spec:
  secretName: tidemark-ca
  issuerRef: {name: self-signed}
  isCA: true
  commonName: Tidemark CA
  duration: 87600h
  # With a new key, a renewed CA would not verify the certificates in use.
  privateKey: {algorithm: ECDSA, rotationPolicy: Never}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata: {name: tidemark-ca, namespace: tidemark}
spec:
  ca: {secretName: tidemark-ca}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: tidemark-node, namespace: tidemark}
spec:
  secretName: tidemark-node
  issuerRef: {name: tidemark-ca}
  commonName: node
  subject: {organizationalUnits: [node]}
  dnsNames: ["*.nodes.tidemark.svc.cluster.local", nodes.tidemark.svc.cluster.local, kv.tidemark.svc.cluster.local, localhost]
  ipAddresses: [127.0.0.1]
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: tidemark-operator, namespace: tidemark}
spec:
  secretName: tidemark-operator
  issuerRef: {name: tidemark-ca}
  commonName: operator
  subject: {organizationalUnits: [admin]}
  usages: [digital signature, client auth]
  privateKey: {algorithm: ECDSA}
