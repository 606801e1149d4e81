"""Runs nodes on the stored data directories of 0.1.0, with a new CA of that release's form."""

import gzip
import json
import secrets
import subprocess
from pathlib import Path

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[3] / "crates/control-server/fixtures/format-2"


def create_certificate(cluster, name, subject, extensions, issuer_options=()):
    """Writes `name`.crt and `name`.key, and returns their contents."""
    command = ["openssl", "req", "-x509", "-config", "/dev/null", "-noenc", "-days", "365"]
    command += ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-subj", subject]
    command += ["-out", f"{name}.crt", "-keyout", f"{name}.key", *issuer_options]
    command += [argument for extension in extensions for argument in ("-addext", extension)]
    subprocess.run(command, cwd=cluster.directory, check=True)
    return [(cluster.directory / f"{name}.{suffix}").read_text() for suffix in ("crt", "key")]


def install_legacy_nodes(cluster, subject_suffix=""):
    """Writes each node's directory, and returns the CA's certificate, whose cluster id is new."""
    ca_certificate, _ = create_certificate(
        cluster,
        "ca",
        f"/CN=Quayvox cluster {secrets.token_hex(8)}{subject_suffix}",
        ["basicConstraints=critical,CA:TRUE,pathlen:0", "keyUsage=critical,keyCertSign"],
    )
    credentials = json.loads((FIXTURE_DIRECTORY / "credentials.json").read_bytes())
    for node in credentials["topology"]["nodes"].values():
        name, role = node["name"], node["role"]
        host = f"{role}-{node['id']}.quayvox.internal"
        certificate, key = create_certificate(
            cluster,
            name,
            f"/CN={host}",
            [f"subjectAltName=DNS:{host}", "extendedKeyUsage=clientAuth,serverAuth"],
            ["-CA", "ca.crt", "-CAkey", "ca.key"],
        )
        tls = {"ca_certificate": ca_certificate, "certificate": certificate, "private_key": key}
        directory = cluster.directory / "port" / name
        (directory / "data").mkdir(parents=True)
        database = gzip.decompress((FIXTURE_DIRECTORY / f"{role}.redb.gz").read_bytes())
        (directory / "data/state.redb").write_bytes(database)
        credentials.update(name=name, tls=tls)
        (directory / "credentials.json").write_text(json.dumps(credentials))
        config = 'credentials = "credentials.json"\ndata_dir = "data"\nruntime_dir = "run"\n'
        if role == "control":
            config += f'control.ca_key = "{cluster.directory}/ca.key"\n'
        (directory / "node.toml").write_text(config)
        cluster.declare_node(name, "site-0").settings["address"] = node["address"]
    return ca_certificate
