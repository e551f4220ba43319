# A cluster on three Kubernetes clusters. It lists only the controllers: each operator adds its brokers.
# The paths below are where "stretchlog certificates create" writes; the pods get the files from Secrets.
peer_tls:
  certificate_file: tls/{region}.crt
  private_key_file: tls/{region}.key
  ca_file: tls/ca.crt
admin_token_file: tls/{region}.token

client_security:
  tls: {certificate_file: /etc/stretchlog/peer-tls/tls.crt, private_key_file: /etc/stretchlog/peer-tls/tls.key}
  scram: true
  bootstrap_user: {name: admin, password_file: /etc/stretchlog/client/admin-password}

regions:
  east:
    controller: {id: 1001, host: stretchlog.east.example.com, peer_port: 9093, admin_port: 9080, data_directory: /var/lib/stretchlog}
  central:
    controller: {id: 1002, host: stretchlog.central.example.com, peer_port: 9093, admin_port: 9080, data_directory: /var/lib/stretchlog}
  west:
    controller: {id: 1003, host: stretchlog.west.example.com, peer_port: 9093, admin_port: 9080, data_directory: /var/lib/stretchlog}
