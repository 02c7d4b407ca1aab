apiVersion: v2
name: skyway
description: One region's nodes of a Skyway cluster. See docs/deployment.md.
type: application
version: 0.5.0
appVersion: "0.5.0"
kubeVersion: ">= 1.26.0-0"
