package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.CompactCells;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes JSON documents to bytes and files. */
public final class JsonOutput {
  static final JsonFactory FACTORY = new JsonFactory();

  /** Writes one value. */
  @FunctionalInterface
  public interface ValueWriter {
    void writeValue(JsonGenerator generator) throws IOException;
  }

  private JsonOutput() {}

  /** Returns the value as one line of UTF-8. */
  public static byte[] formatDocument(ValueWriter writer) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(256);
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      writer.writeValue(generator);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  /** Writes the value to {@code path}, indented. */
  public static void writeFile(Path path, ValueWriter writer) throws IOException {
    Separators separators =
        Separators.createDefaultInstance().withObjectFieldValueSpacing(Separators.Spacing.AFTER);
    try (JsonGenerator generator = FACTORY.createGenerator(Files.newOutputStream(path))) {
      generator.setPrettyPrinter(
          new DefaultPrettyPrinter(separators).withObjectIndenter(new DefaultIndenter("  ", "\n")));
      writer.writeValue(generator);
      generator.writeRaw('\n');
    }
  }

  /** Writes the field {@code cells} of a plan or an area, as {@link CompactCells} lists them. */
  public static void writeCellsField(JsonGenerator generator, CellSet cells, boolean needsParents)
      throws IOException {
    generator.writeFieldName("cells");
    writeCellArray(generator, CompactCells.compactCells(cells, needsParents));
  }

  /** Writes every cell, as the configuration lists them. */
  static void writeCells(JsonGenerator generator, CellSet cells) throws IOException {
    writeCellArray(generator, cells.stream().toArray());
  }

  private static void writeCellArray(JsonGenerator generator, long[] cells) throws IOException {
    generator.writeStartArray();
    for (long cell : cells) {
      generator.writeString(Cells.formatCell(cell));
    }
    generator.writeEndArray();
  }

  /** Writes a number, without a fraction if it is whole. */
  static void writeDecimalField(JsonGenerator generator, String name, BigDecimal value)
      throws IOException {
    generator.writeFieldName(name);
    generator.writeNumber(value.stripTrailingZeros().toPlainString());
  }
}
