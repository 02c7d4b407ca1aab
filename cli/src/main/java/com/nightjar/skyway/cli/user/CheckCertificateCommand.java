package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.analysis.CertificateAnswer;
import com.nightjar.skyway.analysis.InstanceCertificate;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks one instance certificate from the API's answers, without the engine's code. */
@Command(
    name = "check-certificate",
    description =
        "Checks a plan's certificate with the serial rule. Needs scope read or authority.")
public final class CheckCertificateCommand implements Callable<Integer> {
  private record Report(InstanceCertificate certificate, int relatedCount) {}

  @Parameters(paramLabel = "ID", description = "The plan's id.")
  private String idText = "";

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description =
          "A certificate, or an answer with one, that the same region issued. Default: the one that it serves.")
  private @Nullable Path file;

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    PlanId id = PlanId.parseId(idText);
    try (SkywayClient client = connection.openClient()) {
      // The related plans include the changes that lead to the plan's own version.
      Airspace airspace = client.readAirspace(0);
      CertificateAnswer answer =
          client.readJson("/v1/plans/" + id + "/certificate", CertificateAnswer.class);
      List<CertificateAnswer.Member> related = answer.related();
      if (related == null) {
        throw new RequestException(
            ErrorCode.FORBIDDEN,
            "the token lacks scope read, which reading the related plans needs");
      }
      InstanceCertificate certificate = file == null ? answer.certificate() : readCertificate(file);
      String defect =
          certificate.findDefect(
              client.readJson("/v1/plans/" + id, ListedPlan.class).toDecidedPlan(airspace),
              related.stream().map(member -> member.toDecidedPlan(airspace)).toList(),
              airspace);
      if (defect != null) {
        throw RequestException.createInvalid(
            "the certificate of plan %s is invalid: %s", id, defect);
      }
      output.printResponse(
          new Report(certificate, related.size()),
          describeCertificate(certificate, related.size()));
    }
    return CommandLine.ExitCode.OK;
  }

  private static InstanceCertificate readCertificate(Path path) throws IOException {
    try {
      JsonNode json = ResponseJson.MAPPER.readTree(Files.readAllBytes(path));
      JsonNode certificate = json.has("certificate") ? json.get("certificate") : json;
      if (!certificate.isObject()) {
        throw RequestException.createInvalid(
            "%s holds no JSON object, expected a certificate", path);
      }
      return ResponseJson.MAPPER.treeToValue(certificate, InstanceCertificate.class);
    } catch (JacksonException error) {
      throw RequestException.createInvalid(
          "%s is not a certificate: %s", path, error.getOriginalMessage());
    }
  }

  private static List<String> describeCertificate(
      InstanceCertificate certificate, int relatedCount) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "valid  %s  checked against %d related plan(s)".formatted(certificate.id(), relatedCount));
    lines.add(
        (certificate.path() == Evidence.Path.CERTIFIED
                ? "  it commutes with every plan above "
                : "  it fits without any release above ")
            + certificate.frontier());
    certificate
        .figures()
        .forEach(figure ->
            lines.add(
                "  %s: %d of %d in cell %s at %s"
                    .formatted(
                        figure.rule().getApiName(),
                        figure.load(),
                        figure.limit(),
                        figure.cell(),
                        figure.slotStart())));
    return lines;
  }
}
