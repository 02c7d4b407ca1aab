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

  <artifactId>skyway-lab</artifactId>
  <description>The commands that only a checkout has: bench, verify and simulate.</description>

  <properties>
    <!-- This module's tests take minutes, so its test classes run in parallel. -->
    <forkCount>0.1C</forkCount>
    <!-- The tests' nodes inherit this. They run too briefly to repay the optimizing compiler. -->
    <test.jvm.options>-XX:TieredStopAtLevel=1</test.jvm.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-cli</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>skyway-lab</finalName>
    <plugins>
      <plugin>
        <!-- Collects the class path of these commands. -->
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
