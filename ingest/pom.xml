<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.deltaspan</groupId>
    <artifactId>deltaspan-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>deltaspan-ingest</artifactId>
  <description>Reads users' edge tables on all workers, and partitions them into the cells of a snapshot.</description>
  <dependencies>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-tables</artifactId>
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
