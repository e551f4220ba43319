<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stretchlog</groupId>
    <artifactId>stretchlog</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>stretchlog-agent</artifactId>
  <description>A node's side of the control plane: controller channel, metadata subscription and drain</description>

  <dependencies>
    <dependency><groupId>io.stretchlog</groupId><artifactId>stretchlog-partition</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
    <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId></dependency>
    <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-classic</artifactId></dependency>
  </dependencies>
</project>
