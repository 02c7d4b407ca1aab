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
   * @param privilegedScopes those of the scopes over other operators that its tokens may grant
   */
  public record Issuer(
      String issuer,
      String audience,
      @Nullable String jwks,
      @Nullable String jwksUrl,
      @Nullable String caCertificates,
      List<String> privilegedScopes) {
    // The flags replace a boolean, so an issuer without privileged scopes keeps its released
    // encoding.
    private static final int HAS_CERTIFICATES = 1;
    private static final int HAS_PRIVILEGED_SCOPES = 2;

    public Issuer {
      privilegedScopes = privilegedScopes.stream().distinct().sorted().toList();
    }

    private static Issuer readFrom(BinaryReader reader) {
      String issuer = reader.readString();
      String audience = reader.readString();
      String jwks = reader.readOptional(BinaryReader::readString);
      String jwksUrl = reader.readOptional(BinaryReader::readString);
      int flags = reader.readInt(HAS_CERTIFICATES | HAS_PRIVILEGED_SCOPES);
      return new Issuer(
          issuer,
          audience,
          jwks,
          jwksUrl,
          (flags & HAS_CERTIFICATES) == 0 ? null : reader.readString(),
          (flags & HAS_PRIVILEGED_SCOPES) == 0
              ? List.of()
              : reader.readList(BinaryReader::readString));
    }

    private void writeTo(BinaryWriter writer) {
      writer
          .writeString(issuer)
          .writeString(audience)
          .writeOptional(jwks, (text, _) -> writer.writeString(text))
          .writeOptional(jwksUrl, (text, _) -> writer.writeString(text))
          .writeVarint(
              (caCertificates == null ? 0 : HAS_CERTIFICATES)
                  | (privilegedScopes.isEmpty() ? 0 : HAS_PRIVILEGED_SCOPES));
      if (caCertificates != null) {
        writer.writeString(caCertificates);
      }
      if (!privilegedScopes.isEmpty()) {
        writer.writeList(privilegedScopes, (scope, _) -> writer.writeString(scope));
      }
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
  public boolean onlyAddsTrust(Configuration configuration) {
    return configuration.findLatest(TokenIssuers.class) instanceof TokenIssuers earlier
        && issuers.containsAll(earlier.issuers);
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
