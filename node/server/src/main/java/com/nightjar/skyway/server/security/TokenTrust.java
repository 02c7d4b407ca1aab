package com.nightjar.skyway.server.security;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.model.TokenKeySet;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nimbusds.jose.jwk.JWKSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Whose tokens are valid: the cluster's own keys, and the outside issuers. */
public record TokenTrust(TokenKeySet keys, TokenIssuers issuers) {
  /** Reads a file like {@link ApiSecurity#ISSUERS_FILE_NAME}, with the files that it names. */
  public static TokenIssuers readIssuers(Path path) throws IOException {
    return new TokenIssuers(TrustedIssuer.readFile(path));
  }

  static TokenTrust readFiles(SecurityFiles files) throws IOException {
    Path issuersPath = files.clusterDirectory().resolve(ApiSecurity.ISSUERS_FILE_NAME);
    TokenTrust trust =
        new TokenTrust(
            new TokenKeySet(TrustedIssuer.readKeySet(files.getTokenKeySet())),
            Files.exists(issuersPath) ? readIssuers(issuersPath) : new TokenIssuers(List.of()));
    var _ = trust.createVerifier();
    return trust;
  }

  /**
   * Replicated issuers replace the file's. Of the key sets the newer one counts, so that a copied
   * file can still revoke a key, and a restore with new keys does not bring back the old ones.
   */
  TokenTrust applyConfiguration(Configuration configuration) {
    TokenKeySet replicatedKeys = configuration.findLatest(TokenKeySet.class);
    return new TokenTrust(
        replicatedKeys == null || isOlder(replicatedKeys) ? keys : replicatedKeys,
        Objects.requireNonNullElse(configuration.findLatest(TokenIssuers.class), issuers));
  }

  /**
   * Raises {@link RequestException} if {@code edit} has keys or issuers that no node would adopt.
   *
   * @param isNew false if the change can only repeat its verdict or be excluded
   */
  void validateEdit(ConfigurationEdit edit, boolean isNew) {
    if (edit instanceof TokenKeySet newKeys) {
      requirePublicKeys(newKeys.jwks());
      if (isNew && isOlder(newKeys)) {
        throw RequestException.createInvalid(
            "jwks has an earlier %s than the cluster's keys; use the cluster directory of the last rotation",
            TokenKeys.UPDATE_TIME_FIELD);
      }
    } else if (edit instanceof TokenIssuers newIssuers) {
      newIssuers.issuers().stream()
          .map(TokenIssuers.Issuer::jwks)
          .filter(Objects::nonNull)
          .forEach(TokenTrust::requirePublicKeys);
      var _ = new TokenTrust(keys, newIssuers).createVerifier();
    }
  }

  TokenVerifier createVerifier() {
    return createVerifier(new HashMap<>());
  }

  /** Reuses the issuers in {@code issuerCache}, with their fetched keys, and updates that map. */
  TokenVerifier createVerifier(Map<TokenIssuers.Issuer, TrustedIssuer> issuerCache) {
    var own =
        new TokenIssuers.Issuer(
            TokenSigner.CLUSTER_ISSUER,
            TokenSigner.CLUSTER_ISSUER,
            keys.jwks(),
            null,
            null,
            TrustedIssuer.PRIVILEGED_SCOPES);
    List<TokenIssuers.Issuer> allIssuers =
        Stream.concat(Stream.of(own), issuers.issuers().stream()).toList();
    issuerCache.keySet().retainAll(allIssuers);
    return new TokenVerifier(
        allIssuers.stream()
            .map(issuer -> issuerCache.computeIfAbsent(issuer, TrustedIssuer::of))
            .toList());
  }

  private boolean isOlder(TokenKeySet other) {
    return TokenKeys.getUpdateMillis(TrustedIssuer.parseKeySet(other.jwks()))
        < TokenKeys.getUpdateMillis(TrustedIssuer.parseKeySet(keys.jwks()));
  }

  /** A change is stored for ever, and every backup has it. */
  private static void requirePublicKeys(String jwks) {
    JWKSet keySet = TrustedIssuer.parseKeySet(jwks);
    if (keySet.isEmpty() || keySet.containsNonPublicKeys()) {
      throw RequestException.createInvalid(
          "jwks is empty or has a private key, expected public keys");
    }
  }
}
