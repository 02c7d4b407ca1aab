package com.nightjar.skyway.model;

/**
 * Replaces the keys of the cluster's own tokens.
 *
 * @param jwks the text of a JWK set of public keys
 */
public record TokenKeySet(String jwks) implements ConfigurationEdit {
  static TokenKeySet readFrom(BinaryReader reader) {
    return new TokenKeySet(reader.readString());
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeString(jwks);
  }

  @Override
  public void validateEdit(Airspace airspace) {
    PlanValidator.validateText("jwks", jwks, 1, PlanValidator.MAX_REQUEST_BYTES);
  }
}
