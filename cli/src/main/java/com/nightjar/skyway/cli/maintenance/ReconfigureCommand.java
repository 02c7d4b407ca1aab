package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.maintenance.ClusterEditor;
import com.nightjar.skyway.server.maintenance.StoppedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Changes a cluster's configuration and keeps every verdict. */
@Command(
    name = "reconfigure",
    description = "Changes the airspace, the addresses or the keys, and keeps every verdict.")
public final class ReconfigureCommand {
  private static final String RELOAD_NOTE = "A running node loads the files by itself.";

  private enum CaStep {
    ADD,
    SWITCH,
    FINISH
  }

  /** The option that all subcommands share. */
  static final class ClusterOption {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "CLUSTER_DIR",
        description = "The cluster directory, with private/.")
    private Path directory;
  }

  @Spec private CommandSpec spec;

  @Command(
      name = "airspace",
      description = {
        "Raises capacities, or adds corridors or corridor cells, in a stopped cluster.",
        "It writes a new cluster directory and new data directories, and keeps the old ones."
      })
  void changeAirspace(
      @Mixin ClusterOption source,
      @Option(
              names = "--data-root",
              required = true,
              paramLabel = "DIRECTORY",
              description = SuccessorOptions.DATA_ROOT_DESCRIPTION)
          Path dataRoot,
      @Option(
              names = "--airspace",
              required = true,
              paramLabel = "FILE",
              description = "The whole new airspace, with new networks last.")
          Path airspaceFile,
      @Mixin SuccessorOptions successor)
      throws IOException, GeneralSecurityException {
    ClusterDirectory cluster = ClusterDirectory.open(source.directory);
    try (StoppedCluster history = new StoppedCluster(cluster, dataRoot)) {
      successor.buildSuccessor(
          cluster, history, null, airspaceFile, null, spec.commandLine().getOut());
    }
  }

  @Command(name = "addresses", description = "Moves nodes to other hosts or ports.")
  void moveNodes(
      @Mixin ClusterOption source,
      @Option(
              names = "--topology",
              required = true,
              paramLabel = "FILE",
              description = "The same regions and nodes with their new addresses.")
          Path topologyFile)
      throws IOException, GeneralSecurityException {
    try (ClusterEditor editor = lockDirectory(source)) {
      editor.moveNodes(TopologyJson.readFile(topologyFile));
    }
    printNextStep(
        "Changed the addresses",
        source.directory,
        "Start each moved node at its new address. The others learn of it, and its earlier process exits.");
  }

  @Command(
      name = "certificates",
      description = "Gives every node a new key and certificate from the same CA.")
  void renewCertificates(
      @Mixin ClusterOption source,
      @Option(
              names = "--api-names",
              split = ",",
              arity = "0..1",
              paramLabel = "NAME",
              description =
                  "Replaces the further names in each certificate, such as a load balancer's.")
          @Nullable List<String> apiNames)
      throws IOException, GeneralSecurityException {
    try (ClusterEditor editor = lockDirectory(source)) {
      ClusterDirectory cluster = readSecureCluster(editor);
      CertificateAuthority authority = CertificateAuthority.load(cluster.getSecurityFiles());
      if (apiNames != null) {
        authority.setApiNames(apiNames.stream().filter(name -> !name.isEmpty()).toList());
      }
      boolean hasRenewedCa = authority.renewIfExpiring();
      authority.issueNodeCertificates(cluster.getLayouts());
      printNextStep("Renewed the node certificates", source.directory, RELOAD_NOTE);
      if (hasRenewedCa) {
        spec.commandLine()
            .getOut()
            .printf(
                "Renewed the CA too. Give every client the new ca.crt before %s.%n",
                authority.getExpiry());
      }
    }
  }

  @Command(name = "ca", description = "Replaces the CA in three steps, with the nodes running.")
  void replaceCa(
      @Mixin ClusterOption source,
      @Parameters(
              paramLabel = "STEP",
              description =
                  "add trusts a new CA, switch issues its certificates, and finish ends the trust in the earlier CA.")
          CaStep step)
      throws IOException, GeneralSecurityException {
    try (ClusterEditor editor = lockDirectory(source)) {
      ClusterDirectory cluster = readSecureCluster(editor);
      CertificateAuthority authority = CertificateAuthority.load(cluster.getSecurityFiles());
      switch (step) {
        case ADD -> {
          authority.addNextCa(cluster.getClusterId());
          printNextStep(
              "Added a CA",
              source.directory,
              "Once every node and client has ca.crt, run the step switch.");
        }
        case SWITCH -> {
          authority.switchToNextCa(cluster.getLayouts());
          printNextStep(
              "Issued certificates from the new CA",
              source.directory,
              "Once every node has its files, run the step finish.");
        }
        case FINISH -> {
          authority.removeOtherCas(cluster.getLayouts());
          printNextStep("Removed the earlier CA", source.directory, "Give the clients ca.crt too.");
        }
      }
    }
  }

  @Command(
      name = "token-keys",
      description = "Switches to a new token key. Earlier tokens stay valid until they expire.")
  void renewTokenKeys(
      @Mixin ClusterOption source,
      @Option(
              names = "--revoke-earlier",
              description = "Keep the present key, and revoke every token of the keys before it.")
          boolean revokesEarlierKeys)
      throws IOException, GeneralSecurityException {
    try (ClusterEditor editor = lockDirectory(source)) {
      SecurityFiles files = readSecureCluster(editor).getSecurityFiles();
      if (revokesEarlierKeys) {
        TokenKeys.revokeEarlierKeys(files);
        printNextStep("Revoked the earlier token keys", source.directory, RELOAD_NOTE);
      } else if (TokenKeys.rotateKeys(files)) {
        printNextStep(
            "Switched to a new token key",
            source.directory,
            "Earlier tokens stay valid until you run this command with --revoke-earlier.");
      } else {
        printNextStep(
            "Published the next token key",
            source.directory,
            "Then run this command again to switch to it.");
      }
    }
  }

  private ClusterEditor lockDirectory(ClusterOption source) throws IOException {
    return ClusterEditor.lockDirectory(
        ClusterDirectory.open(source.directory), spec.commandLine().getErr());
  }

  private static ClusterDirectory readSecureCluster(ClusterEditor editor) throws IOException {
    ClusterDirectory cluster = editor.readDirectory();
    if (!cluster.isSecure()) {
      throw new IOException(cluster.getPath() + " is an insecure cluster, which has no keys");
    }
    return cluster;
  }

  private void printNextStep(String result, Path clusterDirectory, String note) {
    spec.commandLine()
        .getOut()
        .printf(
            "%s. Copy %s to each node, without private/ and other nodes' keys. %s%n",
            result, clusterDirectory, note);
  }
}
