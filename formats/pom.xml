<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.deltaspan</groupId>
    <artifactId>deltaspan-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>deltaspan-formats</artifactId>
  <description>Edge readers, graph generators and result writers.</description>
  <dependencies>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-graph</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.4.1</version>
    </dependency>
  </dependencies>
</project>
