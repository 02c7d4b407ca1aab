package com.nightjar.skyway.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.nightjar.skyway.model.RequestException;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A non-empty row of a delimited text file. The first row of the file has number 1. */
record TableRow(int number, List<String> values) {
  private static final CsvMapper MAPPER =
      CsvMapper.builder().enable(CsvParser.Feature.WRAP_AS_ARRAY).build();
  private static final int MAX_ROW_COUNT = 100_000;

  static List<TableRow> parseRows(byte[] content, char separator) throws IOException {
    List<TableRow> rows = new ArrayList<>();
    try (MappingIterator<String[]> iterator =
        MAPPER
            .readerFor(String[].class)
            .with(CsvSchema.emptySchema().withColumnSeparator(separator))
            .readValues(content)) {
      for (int number = 1; iterator.hasNextValue(); number++) {
        if (number > MAX_ROW_COUNT) {
          throw RequestException.createLimitExceeded(
              "the file has more than the limit of %d rows", MAX_ROW_COUNT);
        }
        List<String> values = Arrays.stream(iterator.nextValue()).map(String::strip).toList();
        if (!values.stream().allMatch(String::isEmpty)) {
          rows.add(new TableRow(number, values));
        }
      }
    } catch (JsonProcessingException | CharConversionException error) {
      throw RequestException.createInvalid(
          "the file is not valid CSV in UTF-8 or UTF-16: %s", String.valueOf(error.getMessage()));
    }
    return rows;
  }

  TextField getField(int index, String columnName) {
    return new TextField(
        columnName + " of row " + number,
        index >= 0 && index < values.size() ? values.get(index) : "");
  }
}
