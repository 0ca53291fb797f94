# The build context is an unpacked distribution:
#   scripts/package-distribution /tmp/braid
#   docker build -f deploy/Dockerfile -t braid:0.6.0 /tmp/braid
FROM eclipse-temurin:25-jre-noble

RUN useradd --uid 7400 --user-group --create-home --home-dir /var/cache/braid braid
COPY lib/*.jar /opt/braid/lib/
COPY bin /opt/braid/bin
COPY examples /opt/braid/examples
# A class cache fits only the JVM build that wrote it.
RUN /opt/braid/bin/braid-train-cache

USER 7400:7400
WORKDIR /opt/braid
ENV PATH=/opt/braid/bin:$PATH \
    BRAID_DATA_DIRECTORY=/var/cache/braid
EXPOSE 7400 7401

# SIGTERM reaches the node, so a worker drains.
ENTRYPOINT ["/opt/braid/bin/lib/container-init.sh"]
CMD ["--help"]
