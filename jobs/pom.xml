<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.deltaspan</groupId>
    <artifactId>deltaspan-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>deltaspan-jobs</artifactId>
  <description>The job types, and the execution of their stages on a node.</description>
  <dependencies>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-filestore</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-query</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
