# From a checkout:         bin/build && docker build -t quire:0.5.0 -f deploy/Dockerfile dist/quire
# From a release archive:  docker build -t quire:0.5.0 -f deploy/Dockerfile .
FROM eclipse-temurin:25-jre
# For `quire door run`.
RUN apt-get update && apt-get install -y --no-install-recommends haproxy && rm -rf /var/lib/apt/lists/*
COPY bin /opt/quire/bin
COPY lib /opt/quire/lib
RUN useradd --system --uid 10001 quire && install -d -o quire /var/lib/quire
ENV PATH=/opt/quire/bin:$PATH
USER 10001
VOLUME /var/lib/quire
# Kafka clients, other nodes, the controller quorum, HTTP.
EXPOSE 9092 9093 9094 9095
ENTRYPOINT ["quire"]
