apiVersion: v2
name: insitu
description: Searches the logs of pods and of their hosts on the Nodes where they are written
type: application
version: 0.4.0
# From 1.30 on, a pod's service account token names its Node.
kubeVersion: ">=1.30.0-0"
