package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.ConfigurationEdit.Kind;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The field {@code change} of a plan: a base version, and one edit under the name of its kind. */
final class ChangeJson {
  private static final String BASE_VERSION = "base_version";
  private static final List<String> KIND_NAMES = Kind.ALL.stream().map(Kind::getApiName).toList();
  private static final List<String> FIELDS =
      Stream.concat(Stream.of(BASE_VERSION), KIND_NAMES.stream()).toList();

  private ChangeJson() {}

  static ConfigurationChange readChange(JsonInput input) throws IOException {
    long baseVersion = 0;
    List<ConfigurationEdit> edits = new ArrayList<>();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      if (fields.getName().equals(BASE_VERSION)) {
        baseVersion = input.readInt(0, Integer.MAX_VALUE);
      } else {
        Kind kind = Kind.ALL.get(KIND_NAMES.indexOf(fields.getName()));
        edits.add(JsonRecords.readSparseRecord(input, kind.getType()));
      }
    }
    fields.requireFields(List.of(BASE_VERSION));
    if (edits.size() != 1) {
      throw RequestException.createInvalid(
          "change has %d of %s, expected exactly one", edits.size(), KIND_NAMES);
    }
    return new ConfigurationChange(baseVersion, edits.getFirst());
  }

  static void writeChange(JsonGenerator generator, ConfigurationChange change) throws IOException {
    generator.writeStartObject();
    generator.writeNumberField(BASE_VERSION, change.baseVersion());
    generator.writeFieldName(Kind.of(change.edit()).getApiName());
    JsonRecords.writeValue(generator, change.edit());
    generator.writeEndObject();
  }
}
