<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stretchlog</groupId>
    <artifactId>stretchlog</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>stretchlog-s3</artifactId>
  <description>The client of an S3 bucket</description>

  <properties>
    <aws.version>2.59.7</aws.version>
  </properties>

  <dependencies>
    <dependency><groupId>io.stretchlog</groupId><artifactId>stretchlog-storage</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.stretchlog</groupId><artifactId>stretchlog-metadata</artifactId><version>${project.version}</version></dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>s3</artifactId>
      <version>${aws.version}</version>
      <exclusions>
        <exclusion><groupId>software.amazon.awssdk</groupId><artifactId>netty-nio-client</artifactId></exclusion>
        <exclusion><groupId>software.amazon.awssdk</groupId><artifactId>apache-client</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency><groupId>software.amazon.awssdk</groupId><artifactId>apache5-client</artifactId><version>${aws.version}</version></dependency>
  </dependencies>
</project>
