"""An outside token issuer, which signs RS256 tokens with the openssl command."""

import base64
import json
import ssl
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .cluster import FIRST_NODE, Cluster
from .http_servers import QuietHandler, run_http_server
from .plans import Json

ISSUER, AUDIENCE, KEY_ID = "partner", "skyway-us", "1"


def encode_base64url(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def run_openssl(*arguments: str | Path, content: bytes = b"") -> bytes:
    return subprocess.run(["openssl", *arguments], input=content, capture_output=True, check=True).stdout


class TokenIssuer:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster_directory = cluster.cluster_directory
        self.key_path = cluster.directory / "issuer.key"
        run_openssl("genrsa", "-out", self.key_path, "2048")

    @contextmanager
    def serve_keys(self) -> Iterator[Json]:
        """Serves the key set with the first node's certificate, and yields the issuer's entry without its CA."""
        modulus = bytes.fromhex(run_openssl("rsa", "-in", self.key_path, "-noout", "-modulus").decode().split("=")[1])
        key_set = json.dumps({"keys": [{"kty": "RSA", "kid": KEY_ID, "e": "AQAB", "n": encode_base64url(modulus)}]})

        class KeyHandler(QuietHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.send_header("Content-Length", str(len(key_set)))
                self.end_headers()
                self.wfile.write(key_set.encode())

        tls_context, node_directory = (
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
            self.cluster_directory / "nodes" / FIRST_NODE,
        )
        tls_context.load_cert_chain(node_directory / "node.crt", node_directory / "node.key")
        with run_http_server(KeyHandler, tls_context) as url:
            yield {"issuer": ISSUER, "audience": AUDIENCE, "jwks_url": f"{url}/keys"}

    def issue_token(self, operator: str, scope: str, **other_claims: object) -> str:
        header = {"alg": "RS256", "kid": KEY_ID}
        claims = {"iss": ISSUER, "aud": AUDIENCE, "sub": operator, "scope": scope, "exp": int(time.time()) + 86400}
        message = ".".join(encode_base64url(json.dumps(part).encode()) for part in (header, claims | other_claims))
        signature = run_openssl("dgst", "-sha256", "-sign", self.key_path, content=message.encode())
        return f"{message}.{encode_base64url(signature)}"
