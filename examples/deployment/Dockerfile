# Build it from the repository's root: docker build -f examples/deployment/Dockerfile .
FROM python:3.11-slim-bookworm
RUN apt-get update && apt-get install -y --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/*
COPY pyproject.toml README.md requirements.lock /package/
COPY src /package/src
RUN pip install --no-cache-dir -r /package/requirements.lock /package
ENTRYPOINT ["orbital-rebalancer"]
