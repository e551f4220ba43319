# Build it in the unpacked release archive:
#   docker build -f deploy/image/Dockerfile -t stretchlog:0.3.1 .
ARG BASE_IMAGE=eclipse-temurin:25-jre
FROM ${BASE_IMAGE}

COPY LICENSE /opt/stretchlog/
COPY lib /opt/stretchlog/lib
COPY bin /opt/stretchlog/bin
ENV PATH=/opt/stretchlog/bin:$PATH
RUN stretchlog --create-class-archives

# The operator runs its pods with this user id.
USER 10001:10001
ENTRYPOINT ["/opt/stretchlog/bin/container-entrypoint"]
CMD ["--help"]
