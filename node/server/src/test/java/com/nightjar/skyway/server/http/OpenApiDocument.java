package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import com.nightjar.skyway.api.ResponseJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;

/** The published OpenAPI file, changed so that a field that it does not declare is an error. */
final class OpenApiDocument {
  static final JsonNode ROOT = readDocument();
  private static final String LOCATION = "urn:skyway:openapi";
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDialect(
          Dialects.getOpenApi31(), builder -> builder.schemas(Map.of(LOCATION, ROOT.toString())));

  private OpenApiDocument() {}

  static void assertMatchesSchema(String pointer, String json) {
    assertThat(
            SCHEMAS
                .getSchema(SchemaLocation.of(LOCATION + "#" + pointer))
                .validate(json, InputFormat.JSON))
        .as("violations of %s by %.300s", pointer, json)
        .isEmpty();
  }

  /** Checks a JSON response against the schema of its operation and status. */
  static void assertResponseMatches(String method, String path, int status, String json) {
    JsonNode responses =
        Route.ALL.stream()
            .filter(route -> route.getMethod().equals(method) && route.matchesPath(path))
            .map(route -> getOperation(route).get("responses"))
            .findFirst()
            .orElse(ROOT.at("/paths/~1metrics/get/responses"));
    JsonNode response =
        resolveReference(responses.path(status < 400 ? Integer.toString(status) : "default"));
    JsonNode schema = response.at("/content/application~1json/schema/$ref");
    assertThat(schema.isTextual()).as("%s %s declares status %d", method, path, status).isTrue();
    assertMatchesSchema(schema.asText().substring(1), json);
  }

  static JsonNode getOperation(Route route) {
    return ROOT.path("paths")
        .path(route.getTemplate())
        .path(route.getMethod().toLowerCase(Locale.ROOT));
  }

  static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? ROOT.at(node.get("$ref").asText().substring(1)) : node;
  }

  private static JsonNode readDocument() {
    try (InputStream input = ResponseJson.class.getResourceAsStream("/skyway-openapi.yaml")) {
      JsonNode root = new YAMLMapper().readTree(input);
      closeObjects(root);
      return root;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void closeObjects(JsonNode node) {
    node.forEach(OpenApiDocument::closeObjects);
    if (node instanceof ObjectNode schema && schema.has("properties")) {
      schema.put("additionalProperties", false);
    }
  }
}
