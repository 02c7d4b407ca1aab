# shellcheck shell=bash
# Sourced by .ci/run and .ci/lint. Installs what is missing on a Debian machine with micromamba.

# Each entry is PROGRAM:DEBIAN_PACKAGE or MODULE:DEBIAN_PACKAGE.
required_programs=(curl:curl unzip:unzip flock:util-linux renice:bsdutils /usr/bin/python3:python3
  node:nodejs npx:npm git:git chromium:chromium chromedriver:chromium-driver promtool:prometheus
  faketime:faketime gcc:gcc ip:iproute2 nft:nftables openssl:openssl nghttp:nghttp2-client
  prometheus-node-exporter:prometheus-node-exporter)
required_modules=(h2:python3-h2 pytest:python3-pytest xdist:python3-pytest-xdist
  pytest_timeout:python3-pytest-timeout httpx:python3-httpx yaml:python3-yaml pip:python3-pip
  setuptools:python3-setuptools wheel:python3-wheel)
missing_packages=()
for entry in "${required_programs[@]}"; do
  command -v "${entry%:*}" >/dev/null || missing_packages+=("${entry#*:}")
done
for entry in "${required_modules[@]}"; do
  /usr/bin/python3 -c "import ${entry%:*}" 2>/dev/null || missing_packages+=("${entry#*:}")
done
if ((${#missing_packages[@]} > 0)); then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${missing_packages[@]}"
fi

if ! bash bin/find-jdk.sh 2>/dev/null; then
  export JAVA_HOME=$HOME/.cache/skyway-jdk/lib/jvm
  [[ -d $JAVA_HOME ]] || micromamba create -y -q -p "$HOME/.cache/skyway-jdk" -c conda-forge openjdk=25
fi

lint_directory=$HOME/.cache/skyway-lint
[[ -x $lint_directory/bin/ruff ]] ||
  micromamba create -y -q -p "$lint_directory" -c conda-forge ruff=0.16 shellcheck=0.11 go-shfmt
helm_directory=$HOME/.cache/skyway-helm
[[ -x $helm_directory/bin/helm ]] || micromamba create -y -q -p "$helm_directory" -c conda-forge kubernetes-helm=4
# mypy reads type annotations from its own environment. The generated Python client runs there too.
python_directory=$HOME/.cache/skyway-python
[[ -x $python_directory/bin/mypy ]] ||
  micromamba create -y -q -p "$python_directory" -c conda-forge python=3.11 mypy=2.3 pytest=9.1 h2=4.4 \
    httpx=0.28 types-pyyaml pydantic=2 urllib3=2 python-dateutil
