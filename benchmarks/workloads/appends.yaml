# New shipments arrive at the end of the keyspace.
writes:
  - {popularity: {scope: new, distribution: sequential}}
