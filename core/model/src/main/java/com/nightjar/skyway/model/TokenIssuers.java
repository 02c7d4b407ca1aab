package com.nightjar.skyway.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces the outside issuers whose tokens the cluster accepts. */
public record TokenIssuers(List<Issuer> issuers) implements ConfigurationEdit {
  /**
   * An issuer, with either {@code jwks} or {@code jwksUrl}.
   *
   * @param jwks the text of its JWK set
   * @param caCertificates in PEM, the authorities that are trusted for {@code jwksUrl}
   */
  public record Issuer(
      String issuer,
      String audience,
      @Nullable String jwks,
      @Nullable String jwksUrl,
      @Nullable String caCertificates) {
    private static Issuer readFrom(BinaryReader reader) {
      return new Issuer(
          reader.readString(),
          reader.readString(),
          reader.readOptional(BinaryReader::readString),
          reader.readOptional(BinaryReader::readString),
          reader.readOptional(BinaryReader::readString));
    }

    private void writeTo(BinaryWriter writer) {
      writer
          .writeString(issuer)
          .writeString(audience)
          .writeOptional(jwks, (text, _) -> writer.writeString(text))
          .writeOptional(jwksUrl, (text, _) -> writer.writeString(text))
          .writeOptional(caCertificates, (text, _) -> writer.writeString(text));
    }
  }

  static TokenIssuers readFrom(BinaryReader reader) {
    return new TokenIssuers(reader.readList(Issuer::readFrom));
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeList(issuers, Issuer::writeTo);
  }

  @Override
  public void validateEdit(Airspace airspace) {
    for (Issuer issuer : issuers) {
      if ((issuer.jwks() == null) == (issuer.jwksUrl() == null)) {
        throw RequestException.createInvalid(
            "issuer \"%.128s\" needs exactly one of jwks and jwks_url", issuer.issuer());
      }
    }
  }
}
