package com.nightjar.skyway.server.cluster;

import java.nio.file.Path;

/**
 * The locations of a secure cluster's certificates and keys. A node needs the CA certificate, the
 * token key set and its own directory under {@code nodes}, but nothing under {@code private}.
 */
public record SecurityFiles(Path clusterDirectory) {
  /** Returns the PEM certificates that nodes and clients trust. */
  public Path getCaCertificate() {
    return clusterDirectory.resolve("ca.crt");
  }

  /** Returns the CA's PKCS#8 PEM key. */
  public Path getCaKey() {
    return clusterDirectory.resolve("private/ca.key");
  }

  /** Returns the key of a CA that is trusted in advance, and signs after the switch to it. */
  public Path getNextCaKey() {
    return clusterDirectory.resolve("private/next-ca.key");
  }

  /** Returns the optional list of further names in every node's certificate, one in each line. */
  public Path getApiNames() {
    return clusterDirectory.resolve("private/api-names.txt");
  }

  /** Returns the JWK set of the public keys that verify tokens. */
  public Path getTokenKeySet() {
    return clusterDirectory.resolve("token-keys.json");
  }

  /** Returns the ES256 JWK that signs tokens. */
  public Path getTokenSigningKey() {
    return clusterDirectory.resolve("private/token-signing-key.json");
  }

  /** Returns the JWK that signs tokens after the next rotation. The nodes trust it in advance. */
  public Path getNextTokenSigningKey() {
    return clusterDirectory.resolve("private/next-token-signing-key.json");
  }

  /** Returns the PEM certificate that a node presents to peers and clients. */
  public Path getNodeCertificate(String nodeName) {
    return clusterDirectory.resolve("nodes").resolve(nodeName).resolve("node.crt");
  }

  /** Returns a node's PKCS#8 PEM key. */
  public Path getNodeKey(String nodeName) {
    return getNodeCertificate(nodeName).resolveSibling("node.key");
  }
}
