<configuration>
  <!-- Without a configuration, logback prints every client request. A run's record is its trace. -->
  <root level="OFF"/>
</configuration>
