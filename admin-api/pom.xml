<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stretchlog</groupId>
    <artifactId>stretchlog</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>stretchlog-admin-api</artifactId>
  <description>Types and client of the admin API</description>

  <dependencies>
    <dependency><groupId>io.stretchlog</groupId><artifactId>stretchlog-metadata</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
  </dependencies>
</project>
