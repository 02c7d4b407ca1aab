package com.nightjar.skyway.model;

import java.util.regex.Pattern;

/**
 * Replaces the keys of the cluster's own tokens.
 *
 * @param jwks the text of a JWK set of public keys
 */
public record TokenKeySet(String jwks) implements ConfigurationEdit {
  /** A JWK is a JSON object without nested objects. */
  private static final Pattern KEY = Pattern.compile("\\{[^{}]*}");

  static TokenKeySet readFrom(BinaryReader reader) {
    return new TokenKeySet(reader.readString());
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeString(jwks);
  }

  /** A key whose text has changed counts as removed. */
  @Override
  public boolean onlyAddsTrust(Configuration configuration) {
    return configuration.findLatest(TokenKeySet.class) instanceof TokenKeySet earlier
        && KEY.matcher(earlier.jwks).results().allMatch(key -> jwks.contains(key.group()));
  }

  @Override
  public void validateEdit(Airspace airspace) {
    PlanValidator.validateText("jwks", jwks, 1, PlanValidator.MAX_REQUEST_BYTES);
  }
}
