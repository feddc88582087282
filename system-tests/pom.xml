<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.deltaspan</groupId>
    <artifactId>deltaspan-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>deltaspan-system-tests</artifactId>
  <description>Tests on real processes, and the fault harness.</description>
  <dependencies>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.deltaspan</groupId>
      <artifactId>deltaspan-test-support</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.atlassian.oai</groupId>
      <artifactId>swagger-request-validator-core</artifactId>
      <version>2.44.9</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
