<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.deltaspan</groupId>
    <artifactId>deltaspan-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>deltaspan-filestore</artifactId>
  <description>Files outside the cluster, which all nodes read and write.</description>
  <dependencies>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-common</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
