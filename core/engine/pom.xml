<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.nightjar.skyway</groupId>
    <artifactId>skyway-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>skyway-engine</artifactId>

  <properties>
    <!-- This module is on the build's longest path, so its test classes run in parallel. -->
    <forkCount>0.1C</forkCount>
  </properties>
  <description>Conflict index, certificates, residue, cores, shard votes and snapshot reads.</description>

  <dependencies>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-solver</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-model</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-model</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>tools.aqua</groupId>
      <artifactId>z3-turnkey</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-solver</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
