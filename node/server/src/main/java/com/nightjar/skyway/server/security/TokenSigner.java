package com.nightjar.skyway.server.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.Set;
import java.util.stream.Collectors;

/** Issues the cluster's own tokens. */
public final class TokenSigner {
  /** The issuer and the audience of these tokens. The key ties them to one cluster. */
  static final String CLUSTER_ISSUER = "skyway";

  /** The count of the operator's revocations that the signer knew. No clock affects it. */
  static final String GENERATION_CLAIM = "generation";

  private final ECKey key;
  private final ECDSASigner signer;

  /** Loads the ES256 JWK at {@code signingKeyPath}. */
  public TokenSigner(Path signingKeyPath) throws IOException {
    try {
      key = ECKey.parse(Files.readString(signingKeyPath));
      signer = new ECDSASigner(key.toECPrivateKey(NativeKeySelector.PROVIDER));
      signer.getJCAContext().setProvider(NativeKeySelector.PROVIDER);
    } catch (ParseException | JOSEException exception) {
      throw new IOException(
          signingKeyPath + " is not an EC JWK: " + exception.getMessage(), exception);
    }
  }

  /**
   * Returns a token for the signer's own process. It passes every generation, so that only a later
   * revocation ends it.
   */
  public String signToken(String operator, Set<Scope> scopes, Instant expiry) {
    return signToken(operator, scopes, Instant.now(), expiry, /* generation= */ Long.MAX_VALUE);
  }

  public String signToken(String operator, Set<Scope> scopes, Instant issueTime, Instant expiry) {
    return signToken(operator, scopes, issueTime, expiry, /* generation= */ 0);
  }

  public String signToken(
      String operator, Set<Scope> scopes, Instant issueTime, Instant expiry, long generation) {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer(CLUSTER_ISSUER)
            .audience(CLUSTER_ISSUER)
            .subject(operator)
            .claim(
                "scope",
                scopes.stream().sorted().map(Scope::getApiName).collect(Collectors.joining(" ")))
            .claim(GENERATION_CLAIM, generation == 0 ? null : generation)
            .issueTime(Date.from(issueTime))
            .expirationTime(Date.from(expiry))
            .build();
    JWSHeader header =
        new JWSHeader.Builder(JWSAlgorithm.ES256)
            .type(JOSEObjectType.JWT)
            .keyID(key.getKeyID())
            .build();
    SignedJWT token = new SignedJWT(header, claims);
    try {
      token.sign(signer);
    } catch (JOSEException exception) {
      throw new IllegalStateException(
          "cannot sign the token: " + exception.getMessage(), exception);
    }
    return token.serialize();
  }
}
