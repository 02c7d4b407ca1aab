"""The clients that the usual generators make of the OpenAPI file, and the TypeScript example.

They need npm, Maven and the Python environment of .ci/install-tools.sh.
"""

import subprocess
from pathlib import Path
from shutil import copytree, ignore_patterns

import pytest

from cluster_harness import Cluster
from cluster_harness.ports import HOST, allocate_port

ROOT = Path(__file__).parents[2]
DOCUMENT = Path("libraries/api/src/main/resources/skyway-openapi.yaml")
GENERATOR = "org.openapitools:openapi-generator-cli:7.27.0"
PYTHON = Path.home() / ".cache/skyway-python/bin/python"
CLIENTS = Path(__file__).with_name("generated_clients")


def run_tool(directory, *command):
    """Runs command with the JDK that the launcher would use."""
    script = f'source "{ROOT}/bin/find-jdk.sh" && PATH=$JAVA_HOME/bin:$PATH exec "$@"'
    subprocess.run(["bash", "-c", script, "bash", *command], cwd=directory, check=True)


def generate_client(directory, generator_name):
    copy_options = [f"-Dartifact={GENERATOR}", f"-DoutputDirectory={directory}", "-Dmdep.stripVersion"]
    run_tool(ROOT, "./mvnw", "--quiet", "--batch-mode", "--non-recursive", "dependency:copy", *copy_options)
    options = ["--input-spec", ROOT / DOCUMENT, "--generator-name", generator_name, "--output", generator_name]
    run_tool(directory, "java", "-Dlog.level=error", "-jar", "openapi-generator-cli.jar", "generate", *options)


def run_client(*command, directory, lists_stopped_node=False):
    """Returns the output of a client of one secure node."""
    with Cluster(region_count=1, is_secure=True) as cluster:
        stopped_endpoints = [f"https://{HOST}:{allocate_port()}"] if lists_stopped_node else []
        environment = {
            "SKYWAY_ENDPOINT": ",".join([*stopped_endpoints, cluster.get_endpoint()]),
            "SKYWAY_TOKEN": cluster.tokens["acme"],
            "NODE_EXTRA_CA_CERTS": str(cluster.cluster_directory / "ca.crt"),
            "SSL_CERT_FILE": str(cluster.cluster_directory / "ca.crt"),
            "PYTHONPATH": str(directory),
        }
        result = cluster.start_process(*command, environment=environment).wait_for_result(120, check=False)
        assert result.exit_code == 0, result.output
        return result.stdout


def install_example(root):
    """Returns a copy of the TypeScript example with its packages, beside the OpenAPI file as in a release."""
    copytree(ROOT / DOCUMENT.parent, root / DOCUMENT.parent)
    ignored = ignore_patterns("node_modules", "build")
    directory = copytree(ROOT / "examples/typescript", root / "examples/typescript", ignore=ignored)
    run_tool(directory, "npm", "install", "--silent")
    return directory


@pytest.fixture
def example_directory(tmp_path):
    return install_example(tmp_path)


def test_typescript_example_fails_over_and_files_a_flight(example_directory):
    run_tool(example_directory, "npm", "run", "--silent", "build")
    script = example_directory / "build/file-flight.js"
    output = run_client("node", script, directory=example_directory, lists_stopped_node=True)
    assert "takes off at" in output and output.endswith(": admitted\n")


@pytest.mark.parametrize("generator_name", ["typescript-fetch", "typescript-axios"])
def test_generated_typescript_client_compiles_and_files_a_flight(example_directory, generator_name):
    run_tool(example_directory, "npm", "install", "--silent", "axios@1.23.0")
    run_tool(example_directory, "npm", "pkg", "delete", "type")
    generate_client(example_directory, generator_name)
    copytree(CLIENTS, example_directory, dirs_exist_ok=True)
    source = f"{generator_name}-client.ts"
    run_tool(example_directory, "npx", "tsc", "--strict", "--target", "es2022", "--module", "nodenext", source)
    script = (example_directory / source).with_suffix(".js")
    assert run_client("node", script, directory=example_directory) == "admitted too_early\n"


def test_generated_python_client_makes_the_daily_calls(tmp_path):
    generate_client(tmp_path, "python")
    run_client(PYTHON, CLIENTS / "python_client.py", directory=tmp_path / "python")
