<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.deltaspan</groupId>
    <artifactId>deltaspan-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>deltaspan-engine</artifactId>
  <description>Shortest paths, spanning forests and verification.</description>
  <dependencies>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-format</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-ingest</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
