package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.engine.certificate.ClassCertificates;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the class certificates. */
@Command(
    name = "certificates",
    description = "Shows when two kinds of effect commute. Needs no cluster.")
public final class CertificatesCommand implements Runnable {
  @Mixin private Output output;

  @Override
  public void run() {
    List<ClassCertificates.Entry> entries = ClassCertificates.STANDARD.listEntries();
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("FIRST", "SECOND", "COMMUTE", "REASON OR GUARD"));
    for (ClassCertificates.Entry entry : entries) {
      rows.add(
          List.of(
              entry.first().getApiName(),
              entry.second().getApiName(),
              entry.commutativity().getApiName(),
              entry.reason()));
    }
    output.printResponse(Map.of("certificates", entries), Output.formatTable(rows));
  }
}
