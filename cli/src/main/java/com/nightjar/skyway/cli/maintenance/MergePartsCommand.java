package com.nightjar.skyway.cli.maintenance;

import com.fasterxml.jackson.databind.node.TextNode;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.user.TokenClock;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The upgrade step that replaces each split flight or closure by one plan. */
@Command(
    name = "merge-parts",
    description = {
      "Replaces the parts of each flight or closure that a release before 0.4.0 split by one plan.",
      "A secure cluster needs --cluster with its private directory, to file in each owner's name.",
      "The exit code is 1 if parts remain."
    })
public final class MergePartsCommand implements Callable<Integer> {
  private static final Duration TOKEN_LIFETIME = Duration.ofHours(12);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--confirm",
      split = ",",
      paramLabel = "ID",
      description =
          "Also merges these listed groups, whose parts may be separate flights or closures.")
  private List<String> confirmedIds = new ArrayList<>();

  @Option(names = "--dry-run", description = "Prints the groups, and changes nothing.")
  private boolean isDryRun;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient reader = openClient("merge-parts", Set.of(Scope.READ))) {
      List<PartGroup> groups = new PartGroupFinder(reader).findGroups(readTimeNanos(reader));
      int mergedCount = 0;
      for (PartGroup group : groups) {
        printGroup(group);
        try {
          getOutput().println("  " + mergeGroup(group, reader));
          mergedCount++;
        } catch (RequestException error) {
          getOutput().println("  NOT MERGED: " + error.getMessage());
        }
      }
      getOutput()
          .printf(
              "%s %d of %d groups.%n",
              isDryRun ? "Would merge" : "Merged", mergedCount, groups.size());
      return mergedCount == groups.size() ? 0 : 1;
    }
  }

  /** Returns the result as text, or raises {@link RequestException}. */
  private String mergeGroup(PartGroup group, SkywayClient reader) throws IOException {
    if (group.basis() == PartGroup.Basis.INCOMPLETE) {
      throw RequestException.createInvalid(
          "another part is missing, withdrawn or ambiguous; the operator must replace or cancel these plans");
    }
    if (group.basis() == PartGroup.Basis.AMBIGUOUS) {
      throw RequestException.createInvalid(
          "several flights have this reference, and the stored plans do not state which parts belong together; the operator must cancel the flights that are not flown, or replace each flight's parts by one plan");
    }
    Plan union = group.createUnion(readTimeNanos(reader), reader.getAirspace());
    String groupId = group.getFirstPart().id().toString();
    if (group.basis() == PartGroup.Basis.INFERRED && !confirmedIds.contains(groupId)) {
      throw RequestException.createInvalid(
          "if these plans are one flight or closure, pass --confirm=%s", groupId);
    }
    if (isDryRun) {
      return "would be merged";
    }
    try (SkywayClient owner =
        openClient(union.operator(), Set.of(Scope.PLANS, Scope.CONSTRAINTS, Scope.EMERGENCY))) {
      SubmitAnswer answer = owner.submitPlan(union);
      if (answer.status() != PlanStatus.ADMITTED) {
        throw RequestException.createInvalid(
            "the merged plan was not admitted; see 'skyway explain %s'", answer.id());
      }
      return "merged into " + answer.id();
    }
  }

  private void printGroup(PartGroup group) {
    getOutput()
        .printf(
            "%s of operator %s:%n",
            new TextNode(group.reference()), new TextNode(group.getFirstPart().plan().operator()));
    for (PartGroup.Part part : group.parts()) {
      Window window = Objects.requireNonNull(part.plan().findEnclosingWindow());
      getOutput()
          .printf(
              "  %s  %d cells from %s%s%n",
              part.id(),
              PlanParts.listCells(part.plan()).size(),
              Instant.ofEpochSecond(window.getStartSeconds()),
              window.isOpenEnded() ? "" : " to " + Instant.ofEpochSecond(window.getEndSeconds()));
    }
  }

  private SkywayClient openClient(String operator, Set<Scope> scopes) throws IOException {
    ClientConfig config =
        connection.createConfig().withSessionFile(null).withConsistency(Consistency.LATEST);
    if (config.caCertificate() == null) {
      return SkywayClient.connect(config);
    }
    ClusterDirectory cluster = connection.openClusterDirectory();
    TokenSigner signer = new TokenSigner(cluster.getSecurityFiles().getTokenSigningKey());
    TokenClock.IssueClaims claims =
        TokenClock.readIssueClaims(cluster.getPath(), signer, operator, 0)
            .orElseGet(() -> new TokenClock.IssueClaims(Instant.now(), 0));
    String token =
        signer.signToken(
            operator,
            scopes,
            claims.time(),
            claims.time().plus(TOKEN_LIFETIME),
            claims.generation());
    return SkywayClient.connect(config.withToken(() -> token));
  }

  private static long readTimeNanos(SkywayClient client) {
    return Instant.EPOCH.until(client.readServiceTime()).toNanos();
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
