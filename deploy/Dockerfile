# The build context is an unpacked distribution:
#   scripts/package-distribution /tmp/braid
#   docker build -f deploy/Dockerfile -t braid:0.3.0 /tmp/braid
FROM eclipse-temurin:17-jre-noble

RUN useradd --uid 7400 --user-group --create-home --home-dir /var/cache/braid braid
COPY lib /opt/braid/lib
COPY bin /opt/braid/bin
COPY examples /opt/braid/examples

USER 7400:7400
WORKDIR /opt/braid
ENV PATH=/opt/braid/bin:$PATH \
    BRAID_DATA_DIRECTORY=/var/cache/braid
EXPOSE 7400 7401

# The script replaces itself with the JVM, so SIGTERM reaches the node and a worker drains.
ENTRYPOINT ["/opt/braid/bin/braid"]
CMD ["--help"]
