package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.model.TokenKeySet;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Manages the keys of a cluster's bearer tokens. The key set holds the earlier keys, the signing
 * key and its successor, so the key sets before and after a rotation both verify old and new
 * tokens.
 */
public final class TokenKeys {
  /** The field of a key set with the Unix millisecond of its last change. */
  public static final String UPDATE_TIME_FIELD = "updated_at_ms";

  private TokenKeys() {}

  /** Returns the {@link #UPDATE_TIME_FIELD}, or 0 if there is none. */
  public static long getUpdateMillis(JWKSet keySet) {
    return keySet.getAdditionalMembers().get(UPDATE_TIME_FIELD) instanceof Number millis
        ? millis.longValue()
        : 0;
  }

  /** Writes a new signing key and its successor, and a key set that holds only those. */
  public static void generateKeys(SecurityFiles files)
      throws IOException, GeneralSecurityException {
    writeKey(files.getTokenSigningKey(), generateKey());
    writeKey(files.getNextTokenSigningKey(), generateKey());
    revokeEarlierKeys(files);
  }

  /**
   * Makes the successor the signing key, and publishes a new successor. Returns false if there was
   * no successor yet, in which case the signing key stays.
   */
  public static boolean rotateKeys(SecurityFiles files)
      throws IOException, GeneralSecurityException {
    boolean hasSuccessor = Files.exists(files.getNextTokenSigningKey());
    writeKey(
        files.getTokenSigningKey(),
        readKey(hasSuccessor ? files.getNextTokenSigningKey() : files.getTokenSigningKey()));
    JWK successor = generateKey();
    List<JWK> keys = new ArrayList<>(readKeySet(files).getKeys());
    keys.add(successor);
    writeKeySet(files, keys);
    writeKey(files.getNextTokenSigningKey(), successor);
    return hasSuccessor;
  }

  /** Removes all keys but the signing key and its successor from the key set. */
  public static void revokeEarlierKeys(SecurityFiles files) throws IOException {
    List<JWK> keys = new ArrayList<>(List.of(readKey(files.getTokenSigningKey())));
    if (Files.exists(files.getNextTokenSigningKey())) {
      keys.add(readKey(files.getNextTokenSigningKey()));
    }
    writeKeySet(files, keys);
  }

  /**
   * Refuses keys that are unrelated to {@code replicatedKeySets} and older. They may be those of a
   * new directory, which the nodes would ignore, or revoked ones.
   */
  public static void requireRelatedOrNewerKeys(
      SecurityFiles files, List<TokenKeySet> replicatedKeySets) throws IOException {
    List<JWK> keys = readKeySet(files).getKeys();
    long latestMillis = -1;
    for (TokenKeySet replicated : replicatedKeySets) {
      JWKSet keySet = parseKeySet("a replicated key set", replicated.jwks());
      if (keys.stream().anyMatch(key -> keySet.getKeyByKeyId(key.getKeyID()) != null)) {
        return;
      }
      latestMillis = Math.max(latestMillis, getUpdateMillis(keySet));
    }
    if (latestMillis >= getUpdateMillis(readKeySet(files))) {
      throw new IOException(
          "the history has later token keys than --cluster, and shares none with it. Use the cluster's"
              + " current directory or, if this one is from a new 'skyway init', run 'skyway reconfigure token-keys' in it first");
    }
  }

  /**
   * If {@code replicated} is newer than the key set of {@code files}, replaces that by its keys, a
   * new signing key and a new successor. The outdated signing key may be revoked.
   */
  public static void adoptNewerKeys(SecurityFiles files, TokenKeySet replicated)
      throws IOException, GeneralSecurityException {
    JWKSet keySet = parseKeySet("a replicated key set", replicated.jwks());
    if (getUpdateMillis(keySet) <= getUpdateMillis(readKeySet(files))) {
      return;
    }
    // writeKeySet chooses a later update time than the file has.
    ClusterFileWriter.writePublicFile(files.getTokenKeySet(), replicated.jwks());
    List<JWK> keys = new ArrayList<>(keySet.getKeys());
    for (Path file : List.of(files.getTokenSigningKey(), files.getNextTokenSigningKey())) {
      keys.add(generateKey());
      writeKey(file, keys.getLast());
    }
    writeKeySet(files, keys);
  }

  private static JWK generateKey() throws GeneralSecurityException {
    try {
      return new ECKeyGenerator(Curve.P_256)
          .algorithm(JWSAlgorithm.ES256)
          .keyUse(KeyUse.SIGNATURE)
          .keyIDFromThumbprint(true)
          .generate();
    } catch (JOSEException error) {
      throw new GeneralSecurityException("cannot generate the token key", error);
    }
  }

  private static JWK readKey(Path file) throws IOException {
    try {
      return JWK.parse(Files.readString(file));
    } catch (ParseException exception) {
      throw new IOException(file + " is not a JWK: " + exception.getMessage(), exception);
    }
  }

  private static void writeKey(Path file, JWK key) throws IOException {
    ClusterFileWriter.writePrivateFile(file, key.toJSONString() + "\n");
  }

  private static JWKSet readKeySet(SecurityFiles files) throws IOException {
    return parseKeySet(files.getTokenKeySet().toString(), Files.readString(files.getTokenKeySet()));
  }

  private static JWKSet parseKeySet(String sourceName, String json) throws IOException {
    try {
      return JWKSet.parse(json);
    } catch (ParseException exception) {
      throw new IOException(sourceName + " is not a JWK set: " + exception.getMessage(), exception);
    }
  }

  private static void writeKeySet(SecurityFiles files, List<JWK> keys) throws IOException {
    long previousMillis =
        Files.exists(files.getTokenKeySet()) ? getUpdateMillis(readKeySet(files)) : 0;
    long updateMillis = Math.max(previousMillis + 1, System.currentTimeMillis());
    ClusterFileWriter.writePublicFile(
        files.getTokenKeySet(),
        new JWKSet(keys, Map.of(UPDATE_TIME_FIELD, updateMillis)).toPublicJWKSet() + "\n");
  }
}
