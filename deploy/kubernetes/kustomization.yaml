# See docs/kubernetes.md.
resources: [access.yaml, driver.yaml, sweeper.yaml]
images:
  - name: farsnap-csi
    newName: localhost/farsnap-csi # where you have pushed it
    newTag: dev
