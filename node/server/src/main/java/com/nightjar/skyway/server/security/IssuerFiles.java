package com.nightjar.skyway.server.security;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** The files of a cluster directory that say whose tokens are valid. */
public final class IssuerFiles {
  private IssuerFiles() {}

  /** Copies the outside issuers, with the files inside the cluster directory that they name. */
  public static void copyIssuers(SecurityFiles source, SecurityFiles target) throws IOException {
    Path issuersPath = getIssuersPath(source);
    if (!Files.exists(issuersPath)) {
      return;
    }
    JsonNode issuers = ResponseJson.MAPPER.readTree(issuersPath.toFile());
    for (String field : TrustedIssuer.FILE_FIELDS) {
      for (JsonNode issuer : issuers.findParents(field)) {
        Path name = Path.of(issuer.path(field).asText()).normalize();
        Path file = issuersPath.resolveSibling(name);
        if (name.isAbsolute() || name.startsWith("..")) {
          ((ObjectNode) issuer).put(field, file.toAbsolutePath().normalize().toString());
        } else {
          Path copy = target.clusterDirectory().resolve(name);
          Files.createDirectories(copy.resolveSibling(""));
          Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
    Files.writeString(getIssuersPath(target), issuers.toPrettyString() + "\n");
  }

  /** Returns the cluster's key set, the list of outside issuers and the files that it names. */
  static List<Path> listFiles(SecurityFiles files) throws IOException {
    Path issuersPath = getIssuersPath(files);
    List<Path> paths = new ArrayList<>(List.of(files.getTokenKeySet(), issuersPath));
    if (Files.exists(issuersPath)) {
      JsonNode issuers;
      try {
        issuers = ResponseJson.MAPPER.readTree(issuersPath.toFile());
      } catch (JsonProcessingException _) {
        // TrustedIssuer reports the error, with its location.
        return paths;
      }
      for (String field : TrustedIssuer.FILE_FIELDS) {
        issuers
            .findValuesAsText(field)
            .forEach(name -> paths.add(issuersPath.resolveSibling(name)));
      }
    }
    return paths;
  }

  private static Path getIssuersPath(SecurityFiles files) {
    return files.clusterDirectory().resolve(ApiSecurity.ISSUERS_FILE_NAME);
  }
}
